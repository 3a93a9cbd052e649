"""Attention over several chunks, which the self-test's sequences are too short for."""

import hashlib

from stagewire.model.llama.families import parse_architecture
from stagewire.model.llama.self_test import PseudorandomTensors
from stagewire.model.llama.stage import LlamaStage
from tests.support.models import CONFIG_JSON

# Query heads, KV heads and the head size. The last has more queries in one row than a segment usually has.
HEAD_SHAPES = [(2, 2, 64), (3, 1, 80), (8, 2, 128), (7, 1, 12), (5, 1, 200), (70, 1, 16)]
CHUNK_SIZES = [1, 62, 1, 1, 3, 140, 2, 1, 45]
RELEASE_0_4_3_DIGEST = "26291929defaaab9"


def check_long_contexts():
    """A fingerprint stays the same only as long as these bits do."""
    digest = hashlib.sha256()
    for head_shape in HEAD_SHAPES:
        changes = dict(zip(["num_attention_heads", "num_key_value_heads", "head_dim"], head_shape, strict=True))
        stage = LlamaStage(parse_architecture(CONFIG_JSON | changes), PseudorandomTensors(), range(2), None, "int8", 2)
        cache = stage.create_cache([])
        for chunk_size in CHUNK_SIZES:
            activations = stage.embed_tokens(range(cache.row_count, cache.row_count + chunk_size))
            stage.forward([cache], [chunk_size], activations)
            digest.update(activations)
    assert digest.hexdigest()[:16] == RELEASE_0_4_3_DIGEST, digest.hexdigest()[:16]

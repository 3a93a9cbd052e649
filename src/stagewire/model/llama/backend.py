"""The `ModelBackend` for `backend = "transformers"`."""

import contextlib
import threading

from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.model.block_pool import create_block, release_free_memory
from stagewire.model.interface import KvBlock, StageModel
from stagewire.model.llama.architecture import ACTIVATION_TYPE
from stagewire.model.llama.families import parse_architecture
from stagewire.model.llama.files import CONFIG_FILE, HubFiles, open_model_files, read_json_file, require_file
from stagewire.model.llama.fingerprint import Fingerprints, list_features
from stagewire.model.llama.hub_retries import use_sleep_function
from stagewire.model.llama.kv_cache import KvLayout
from stagewire.model.llama.tokenizer import TransformersTokenizer


class TransformersBackend:
    is_blocking = True

    def __init__(self, config: ModelConfig) -> None:
        if config.name is None:
            raise UsageError('model.backend "transformers" requires model.name, a hub id or a directory')
        self._files = open_model_files(config.name, config.revision)
        self._architecture = architecture = parse_architecture(
            read_json_file(require_file(self._files, CONFIG_FILE), dict)
        )
        self._stage_layers = architecture.split_layers(config.stage_count)
        self.model_id = config.name
        self.hub_commit = self._files.identity if isinstance(self._files, HubFiles) else None
        self._weight_format = config.weight_format
        self.activation_bytes = architecture.hidden_size * ACTIVATION_TYPE.itemsize
        self.kv_bytes_per_token = KvLayout(architecture, max(map(len, self._stage_layers))).row_bytes
        self.max_context_tokens = min(config.max_context_tokens, architecture.max_context_tokens)
        self._fingerprints = Fingerprints(self._files, architecture)
        self.fingerprint = self._fingerprints.compute_fingerprint(self._stage_layers, config.weight_format)
        self._load_lock = threading.Lock()
        self._latest_superseded = threading.Event()

    def shares_tokenizer(self, fingerprint: str) -> bool:
        return self._fingerprints.has_same_files(fingerprint)

    def load_tokenizer(self) -> TransformersTokenizer:
        return TransformersTokenizer(self._files, self._architecture.vocab_size)

    def load_stage(self, stage_index: int) -> StageModel:
        """A later call ends this one at its next tensor or delay and waits, so two stages never fill memory at once."""
        from stagewire.model.llama.checkpoint import LoadSupersededError

        def sleep_unless_superseded(delay_s: float) -> None:
            if superseded.wait(delay_s):
                raise LoadSupersededError

        previous_superseded, self._latest_superseded = self._latest_superseded, (superseded := threading.Event())
        previous_superseded.set()
        with self._load_lock, contextlib.suppress(LoadSupersededError), use_sleep_function(sleep_unless_superseded):
            return self._build_stage(stage_index, superseded)
        raise LoadSupersededError  # The traceback of the first error refers to the weights.

    def _build_stage(self, stage_index: int, superseded: threading.Event) -> StageModel:
        # These import numba and safetensors, which entry nodes do not need.
        from stagewire.model.llama.checkpoint import Checkpoint
        from stagewire.model.llama.sampling import load_sampler
        from stagewire.model.llama.self_test import check_arithmetic
        from stagewire.model.llama.stage import LlamaStage

        check_arithmetic(self._weight_format, list_features(self._architecture))
        self._files.digests.clear_cache()  # Damage on a disk changes no metadata.
        checkpoint = Checkpoint(self._files, self._architecture.transformers_weights, superseded.is_set)
        sampler = load_sampler(self._files) if stage_index == len(self._stage_layers) - 1 else None
        layers = self._stage_layers[stage_index]
        stage = LlamaStage(self._architecture, checkpoint, layers, sampler, self._weight_format)
        checkpoint.check_unused_tensors(layers)
        release_free_memory()  # Compiling and loading leave tens of MiB.
        return stage

    def import_block(self, data: memoryview, previous: KvBlock | None) -> KvBlock:
        return create_block([data])

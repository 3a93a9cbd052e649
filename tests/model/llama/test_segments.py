"""A chat that is encoded in cached segments has exactly the ids of a whole encoding."""

import itertools
import random

import pytest

from stagewire.model.chat import InputError

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")
tokenizers = pytest.importorskip("tokenizers")
control_tokens = pytest.importorskip("stagewire.model.llama.control_tokens")

CONTROL_TOKENS = ["<s>", "</s>", "[INST]", "<tool_call>"]
OPTIONS = ["lstrip", "rstrip", "single_word", "normalized"]
TEXTS = ["", " ", "  ", "\n", "a", "the ", " weather", "a<", ">a", "<", "\uff1cs>", "e\u0301", "波", "1", "_"]


class DictionaryCache:
    def __init__(self):
        self.parts, self.segments, self.added_count = {}, [], 0

    def find_segments(self, segments):
        self.segments = segments
        return list(map(self.parts.get, segments))

    def add_segment(self, index, packed_ids):
        self.parts[self.segments[index]] = packed_ids
        self.added_count += 1


def create_encoder(kind, generator):
    encoder = (
        tiny_models.train_sentence_piece(CONTROL_TOKENS[:2]) if kind == "first" else tiny_models.train_byte_level()
    )
    if kind == "prepend":
        encoder.normalizer = tokenizers.normalizers.Sequence(
            [tokenizers.normalizers.Strip(), tokenizers.normalizers.Prepend("_")]
        )
    elif kind == "prefix_space":
        encoder.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=True)
    for text in [*CONTROL_TOKENS, "  ", "a<", ">a"]:  # The last ones are no control tokens, but may overlap one.
        # The library panics if a token of whitespace strips or is stripped.
        options = {name: not text.isspace() and generator.random() < 0.3 for name in OPTIONS}
        encoder.add_tokens([tokenizers.AddedToken(text, **options)])
    return encoder


def encode_chat(encoder, markers, texts, cache):
    def render_chat(texts):
        return "".join(itertools.chain.from_iterable(zip(texts, markers, strict=True)))

    try:
        return encoder.encode_text(encoder.render_escaped(render_chat, texts), cache)
    except InputError as error:
        return str(error)


@pytest.mark.parametrize("kind", ["byte_level", "prefix_space", "first", "prepend"])
def test_cached_segments_give_the_ids_of_a_whole_encoding(kind):
    generator = random.Random(kind)
    for _ in range(8):
        encoder, cache = create_encoder(kind, generator), DictionaryCache()
        nodes = [control_tokens.ChatEncoder(encoder) for _ in range(2)]
        for _ in range(150):
            markers = generator.choices([*CONTROL_TOKENS, ""], k=generator.randint(1, 5))
            texts = ["".join(generator.choices([*TEXTS, "<s>"], k=generator.randint(0, 2))) for _ in markers]
            expected = encode_chat(nodes[0], markers, texts, None)
            assert [encode_chat(node, markers, texts, cache) for node in nodes] == [expected] * 2


@pytest.mark.parametrize("family", tiny_models.FAMILIES)
def test_next_turn_on_another_node_encodes_only_its_new_segments(tmp_path, family):
    model, cache = tiny_models.TinyModel(tmp_path, family), DictionaryCache()
    messages = [{"role": ("user", "assistant")[index % 2], "content": f"Text {index} <s>"} for index in range(41)]
    model.parse_request(messages=messages[:-2], segment_cache=cache)
    model.load_files()
    cache.added_count = 0
    cached_ids = model.parse_request(messages=messages, segment_cache=cache).prompt_ids
    assert cached_ids == model.parse_request(messages=messages).prompt_ids
    assert 0 < cache.added_count <= 4

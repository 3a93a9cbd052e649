"""Drafts change no token, logprob or KV byte. Needs the extra `transformers`."""

import itertools
import random
import threading
from concurrent.futures import Future

import numpy as np
import pytest

pytest.importorskip("numba")

from stagewire.model.interface import DraftVerifier, SamplingParams, SamplingState, wait_for_sample
from stagewire.model.llama import masks, verification
from stagewire.model.llama.families import parse_architecture
from stagewire.model.llama.self_test import PseudorandomTensors
from stagewire.model.llama.stage import LlamaStage
from stagewire.model.llama.verification import Verification
from tests.support.models import CONFIG_JSON, EXPERT_CHANGES
from tests.support.tiny_models import TinyModel

pytestmark = pytest.mark.extended

ROW_BYTES = 4 * CONFIG_JSON["hidden_size"]
MAX_TOKENS = 40
SCHEMA = {"type": "object", "properties": {"price": {"type": "integer"}, "city": {"type": "string", "maxLength": 9}}}
SCHEMA |= {"required": ["price", "city"], "additionalProperties": False}
REQUEST_FIELDS = [
    {},
    {"temperature": 0.7, "top_p": 0.9, "logprobs": True, "top_logprobs": 3},
    {"temperature": 1.5, "top_k": 20, "min_p": 0.01, "repetition_penalty": 1.3, "logprobs": True},
    {"frequency_penalty": 0.7, "presence_penalty": 0.4, "logit_bias": {"7": 3, "40": -100}},
    {"temperature": 1, "min_tokens": 9, "stop": ["<|im_start|>"], "logit_bias": {"EOS": 6}},
    {"temperature": 1, "response_format": {"type": "json_object"}, "frequency_penalty": 0.5},
    {"response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": SCHEMA}}, "logprobs": True},
    {"temperature": 0.7, "tools": [{"type": "function", "name": "f", "parameters": SCHEMA}], "tool_choice": "required"},
]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return TinyModel(tmp_path_factory.mktemp("qwen"), "qwen")


class Generation:
    def __init__(self, stages, request):
        self.stages = stages
        self.state = SamplingState(request.sampling, list(request.prompt_ids), len(request.prompt_ids))
        self.caches = [stage.create_cache(()) for stage in stages]
        self.samples = []
        run_stages(stages, [self], [request.prompt_ids[:-1]])

    @property
    def is_finished(self):
        return len(self.samples) == MAX_TOKENS or any(sample.token_id is None for sample in self.samples)

    def add_samples(self, samples):
        self.samples += samples
        self.state.token_ids += [sample.token_id for sample in samples if sample.token_id is not None]
        for stage, cache in zip(self.stages, self.caches, strict=True):
            stage.truncate_cache(cache, self.state.prompt_count + len(self.samples) - 1)

    def read_kv_bytes(self):
        block_count = (row_count := self.caches[0].row_count) // 16
        blocks = [bytes(cache.read_block(index)) for cache in self.caches for index in range(block_count)]
        return blocks, [cache.read_rows(16 * block_count, row_count) for cache in self.caches]


def run_stages(stages, generations, chunks):
    activations = stages[0].embed_tokens([token_id for chunk in chunks for token_id in chunk])
    for index, stage in enumerate(stages):
        stage.forward([item.caches[index] for item in generations], list(map(len, chunks)), activations)
    offsets = ROW_BYTES * np.cumsum([0, *map(len, chunks)])
    return [activations[start:stop] for start, stop in itertools.pairwise(offsets)]


def parse_request(model, generator, fields):
    if "EOS" in fields.get("logit_bias", ()):
        fields = fields | {"logit_bias": {str(model.eos_id): fields["logit_bias"]["EOS"]}}
    messages = [{"role": "user", "content": "Hello" * generator.randrange(1, 9)}]
    return model.parse_request(messages=messages, max_tokens=MAX_TOKENS, seed=generator.getrandbits(60), **fields)


def draw_drafts(generator, generation, expected, vocab_size):
    """The drafts are right up to a random index, and some of the later ones are too."""
    count = min(generator.choice([0, 1, 2, 5, 15, 35]), MAX_TOKENS - len(generation.samples) - 1)
    true_ids = expected.state.token_ids[len(generation.state.token_ids) :]
    error_rate = generator.choice([0, 0.1, 0.5])
    return [
        true_ids[index]
        if index < len(true_ids) and generator.random() >= error_rate
        else generator.randrange(vocab_size)
        for index in range(count)
    ]


@pytest.mark.parametrize("weight_format", ["checkpoint", "int8", "int4"])
@pytest.mark.parametrize("family", ["llama", *EXPERT_CHANGES])
def test_drafts_change_no_token_logprob_or_kv_byte(model, family, weight_format):
    generator, vocab_size = random.Random(family + weight_format), model.encoder.get_vocab_size() + 7
    changes = {"model_type": family, "vocab_size": vocab_size, "max_position_embeddings": 1024, "num_hidden_layers": 3}
    architecture = parse_architecture(CONFIG_JSON | changes | EXPERT_CHANGES.get(family, {}))
    stages = [
        LlamaStage(architecture, PseudorandomTensors(), layers, model.sampler, weight_format, 1)
        for layers in (range(2), range(2, 3))
    ]
    assert isinstance(stages[-1], DraftVerifier)
    expected = {}
    for fields in REQUEST_FIELDS:
        plain = Generation(stages, request := parse_request(model, generator, fields))
        while not plain.is_finished:
            activations = run_stages(stages, [plain], [plain.state.token_ids[-1:]])
            plain.add_samples([wait_for_sample(stages[-1].sample_tokens([plain.state], activations)[0])])
        expected[Generation(stages, request)] = plain

    lap_count = 0
    while running := [item for item in expected if not item.is_finished]:
        batch = generator.sample(running, generator.randint(1, len(running)))
        drafts = [draw_drafts(generator, item, expected[item], vocab_size) for item in batch]
        chunks = [item.state.token_ids[-1:] + draft_ids for item, draft_ids in zip(batch, drafts, strict=True)]
        results = stages[-1].verify_drafts([item.state for item in batch], run_stages(stages, batch, chunks), drafts)
        for item, result in zip(batch, results, strict=True):
            item.add_samples(wait_for_sample(result))
            if generator.random() < 0.1:
                item.state.backend_state = None  # As after a recovery.
        lap_count += len(batch)

    for actual, plain in expected.items():
        assert actual.samples == plain.samples
        assert actual.read_kv_bytes() == plain.read_kv_bytes()
    assert lap_count < sum(len(item.samples) for item in expected) * 0.7


def test_truncation_refuses_the_rows_of_a_shared_block():
    stage = LlamaStage(parse_architecture(CONFIG_JSON), PseudorandomTensors(), range(1), None, thread_count=1)
    stage.forward([cache := stage.create_cache(())], [20], stage.embed_tokens(range(20)))
    restored = stage.create_cache([cache.read_block(0)])
    for item, row_count in [(cache, 15), (restored, 15), (cache, 21)]:
        with pytest.raises(ValueError, match="shared rows"):
            stage.truncate_cache(item, row_count)
    stage.truncate_cache(cache, 16)


def verify_text(model, text, grammar="", invalid_index=None):
    token_ids = [model.encoder.token_to_id(character) for character in text]
    rows = np.zeros((len(text), model.encoder.get_vocab_size()), np.float32)
    rows[range(len(text)), token_ids] = 1
    if invalid_index is not None:
        rows[invalid_index] = np.nan
    state = SamplingState(SamplingParams(9, grammar=grammar), [5], 1)
    result = Verification(model.sampler, state, token_ids[:-1]).sample_rows(iter(rows))
    rows[:] = np.nan  # The next pass reuses the buffer.
    return state, result


@pytest.mark.parametrize("grammar", ["", "start: /[a-z]+/"])
def test_error_follows_the_tokens_before_it(model, grammar):
    state, result = verify_text(model, "abcd", grammar, invalid_index=2)
    assert [model.encoder.id_to_token(sample.token_id) for sample in wait_for_sample(result)] == ["a", "b"]
    assert state.token_ids == [5]
    with pytest.raises(FloatingPointError):
        verify_text(model, "abcd", grammar, invalid_index=0)


def test_error_of_a_grammar_is_in_the_future(model):
    assert isinstance(verify_text(model, "ab", "start: absent")[1].exception(), ValueError)


def test_slow_mask_ends_the_verification(model, monkeypatch):
    may_compile, create_matcher = threading.Event(), masks.create_matcher
    monkeypatch.setattr(masks, "create_matcher", lambda *arguments: may_compile.wait(60) and create_matcher(*arguments))
    monkeypatch.setattr(verification, "SLOWEST_MASK_S", 0)
    _, result = verify_text(model, "abcd", "start: /[a-z]+/")
    assert isinstance(result, Future) and not result.done()
    may_compile.set()
    assert 1 <= len(result.result()) < 4


def test_cancellation_reaches_the_mask(model, monkeypatch):
    may_compile, create_matcher = threading.Event(), masks.create_matcher
    monkeypatch.setattr(masks, "create_matcher", lambda *arguments: may_compile.wait(60) and create_matcher(*arguments))
    state, result = verify_text(model, "abcd", "start: /[a-z]+/")
    assert result.cancel() and state.backend_state.masks.next_mask.cancelled()
    may_compile.set()

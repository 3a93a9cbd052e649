"""Masks are computed outside the forward pass, and do not depend on when or where."""

import functools
import gc
import json
import subprocess
import sys
import threading
from concurrent.futures import Future
from types import SimpleNamespace

import numpy as np
import pytest

from stagewire.model.interface import Sample, SamplingParams, SamplingState
from tests.support.known_bugs import KnownBugError, expect_symptom

tiny_models = pytest.importorskip("tests.support.tiny_models")
masks = pytest.importorskip("stagewire.model.llama.masks")


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return tiny_models.TinyModel(tmp_path_factory.mktemp("plain"), "plain")


def start_sample(model, grammar):
    logits = np.zeros(model.encoder.get_vocab_size(), np.float32)
    sample = model.sampler.start_sample(SamplingState(SamplingParams(9, grammar=grammar), [5], 1), logits)
    if isinstance(sample, Future):
        logits[:] = np.nan  # The next sequence reuses the buffer.
    return sample


def test_pass_does_not_wait_for_a_compilation(model, monkeypatch):
    may_compile, create_matcher = threading.Event(), masks.create_matcher
    monkeypatch.setattr(masks, "create_matcher", lambda *arguments: may_compile.wait(60) and create_matcher(*arguments))
    late_sample = start_sample(model, 'start: "x"')
    assert isinstance(start_sample(model, ""), Sample) and not late_sample.done()
    may_compile.set()
    assert late_sample.result().token_id == model.encoder.token_to_id("x")


def test_cancelled_sample_costs_no_compilation(model, monkeypatch):
    may_compile, grammars, create_matcher = threading.Event(), [], masks.create_matcher

    def create_late(tokenizer, grammar, is_replay):
        grammars.append(grammar)
        return may_compile.wait(60) and create_matcher(tokenizer, grammar, is_replay)

    monkeypatch.setattr(masks, "create_matcher", create_late)
    samples = [start_sample(model, f'start: "{text}"') for text in "abc"]
    samples[1].cancel()
    may_compile.set()
    samples[2].result()
    assert grammars == ['start: "a"', 'start: "c"']


def test_error_of_a_grammar_is_in_its_future(model):
    assert isinstance(start_sample(model, "start: absent").exception(), ValueError)


def test_evicted_matcher_is_rebuilt_with_the_same_result(model, monkeypatch):
    schema = {"type": "string", "pattern": r"^(\S+\s+){0,99}\S+$", "maxLength": 300}
    request = model.parse_request(prompt="Hi", response_format={"type": "json_schema", "schema": schema})
    text, matchers, create_matcher = json.dumps("ab " * 12 + "c"), [], masks.create_matcher

    def record_matcher(*arguments):
        matchers.append(create_matcher(*arguments))
        return matchers[-1]

    monkeypatch.setattr(masks, "create_matcher", record_matcher)
    monkeypatch.setattr(masks, "SLOW_MASK_S", -1.0)
    monkeypatch.setattr(masks, "MAX_CACHED_WORK_S", -1.0)
    output = model.generate(request, text)
    assert output.text == text and len(matchers) > len(output.token_ids)


def test_grammar_that_release_0_3_stored_keeps_its_meaning(model):
    sampling = SamplingParams(20, grammar='start: %json {"const": "é", "x-guidance": {"whitespace_flexible": false}}')
    request = SimpleNamespace(sampling=sampling, prompt_ids=[5])
    assert model.generate(request, r'"\u00e9"').text == '"é"'


def test_replay_that_runs_out_of_fuel_is_repeated_with_every_mask(model, monkeypatch):
    schema = {"type": "string", "pattern": r"^(\S+\s*){1,40}$"}
    request = model.parse_request(prompt="Hi", response_format={"type": "json_schema", "schema": schema})
    text, create_matcher = json.dumps("a" * 30), masks.create_matcher
    for fuel in (int(10_000 * 1.2**power) for power in range(50)):
        monkeypatch.setattr(masks, "create_matcher", functools.partial(create_matcher, fuel=fuel))
        matcher = masks.create_matcher(model.sampler._tokenizer, request.sampling.grammar)
        for token_id in model.encoder.encode(text, add_special_tokens=False).ids:
            matcher.compute_bitmask()
            matcher.consume_token(token_id)
        if not matcher.is_error():  # This fuel just suffices for an uninterrupted run.
            break
    assert model.generate(request, text, is_recovering=True).text == text


DEEP_GRAMMAR_SCRIPT = """
import sys, threading
from stagewire.model.llama.model_source import open_model_files
from stagewire.model.llama.sampling import load_sampler
threading.stack_size(2**18)
grammar = "start: r0\\nr1000: /a/\\n" + "".join(f'r{i}: "b" r{i + 1} | "c"\\n' for i in range(1000))
load_sampler(open_model_files(sys.argv[1], None))._mask_scheduler.open_sequence(grammar, []).next_mask.result()
"""


@pytest.mark.extended
def test_deep_grammar_does_not_depend_on_the_default_stack_size(model):
    assert subprocess.run([sys.executable, "-c", DEEP_GRAMMAR_SCRIPT, model.directory]).returncode == 0


def test_ordinary_grammar_waits_for_neither_a_replay_nor_a_very_slow_mask(model, monkeypatch):
    scheduler, may_finish = masks.MaskScheduler(None), threading.Event()
    monkeypatch.setattr(scheduler, "_compute_mask", lambda sequence: sequence.grammar or may_finish.wait())
    try:
        expensive = scheduler.open_sequence("", [1])
        ordinary = scheduler.open_sequence("ordinary", [])
        assert ordinary.next_mask.result(60) == "ordinary"
        expensive.last_work_s, ordinary.last_work_s = 1.0, 0.01
        scheduler.append_token(expensive, 1)
        scheduler.append_token(ordinary, 1)
        assert ordinary.next_mask.result(60) == "ordinary"
    finally:
        may_finish.set()


def test_replay_does_not_wait_for_a_long_one_which_ends_when_it_is_cancelled(model, monkeypatch):
    is_closed, replay_tokens = threading.Event(), masks.replay_tokens

    def replay_endlessly():
        try:
            while not is_closed.is_set():
                yield
        finally:
            is_closed.set()

    replays = iter([lambda *_: replay_endlessly(), replay_tokens])
    monkeypatch.setattr(masks, "replay_tokens", lambda *arguments: next(replays)(*arguments))
    scheduler, token_id = masks.MaskScheduler(model.sampler._tokenizer), model.encoder.token_to_id("a")
    endless, ordinary = (scheduler.open_sequence("start: /a+/", [token_id] * 3) for _ in range(2))
    try:
        assert any(ordinary.next_mask.result(60))
        assert endless.next_mask.cancel() and is_closed.wait(60)
    finally:
        is_closed.set()


GROWING_HEAPS = pytest.mark.parametrize("bytes_per_s", [masks.STATE_BYTES_PER_S, None])


def compute_masks_with_fixed_cost(model, monkeypatch, token_count, *, mask_s=0.0, token_s=0.0, bytes_per_s=0):
    """Return the number of masks that each matcher of one sequence computed. `bytes_per_s` None is an unknown heap."""
    clock, mask_counts, create_matcher = SimpleNamespace(now=0.0), [], masks.create_matcher

    class TimedMatcher:
        def __init__(self, *arguments):
            self._matcher = create_matcher(*arguments)
            mask_counts.append(0)

        def __getattr__(self, name):
            mask_counts[-1] += name == "compute_bitmask"
            clock.now += {"compute_bitmask": mask_s, "consume_token": token_s, "consume_tokens": token_s}.get(name, 0)
            return getattr(self._matcher, name)

    monkeypatch.setattr(masks, "create_matcher", TimedMatcher)
    monkeypatch.setattr(masks, "time", SimpleNamespace(thread_time=lambda: clock.now))
    monkeypatch.setattr(masks, "read_heap_bytes", lambda: None if bytes_per_s is None else clock.now * bytes_per_s)
    scheduler = masks.MaskScheduler(model.sampler._tokenizer)
    sequence = scheduler.open_sequence("start: /a+/", [])
    for _ in range(token_count):
        assert any(sequence.next_mask.result(60))
        scheduler.append_token(sequence, model.encoder.token_to_id("a"))
    sequence.next_mask.result(60)
    return mask_counts


@pytest.mark.extended
@GROWING_HEAPS
def test_states_of_quick_masks_are_freed(model, monkeypatch, bytes_per_s):
    mask_counts = compute_masks_with_fixed_cost(model, monkeypatch, 2100, mask_s=2**-9, bytes_per_s=bytes_per_s)
    assert mask_counts == [masks.MAX_MATCHER_WORK_S * 2**9 + 1, 52]


def test_slow_cpu_fails_no_sequence(model, monkeypatch):
    assert sum(compute_masks_with_fixed_cost(model, monkeypatch, 100, token_s=masks.MAX_MATCHER_WORK_S / 50)) == 101


def test_slow_cpu_rebuilds_no_small_matcher(model, monkeypatch):
    assert compute_masks_with_fixed_cost(model, monkeypatch, 100, mask_s=1.0, bytes_per_s=2**10) == [101]


@pytest.mark.skipif(masks.read_heap_bytes() is None, reason="the allocator has no mallinfo2")
@pytest.mark.parametrize("buffer_bytes", [2**12, 2**26])
def test_heap_size_includes_the_allocations_of_other_threads(buffer_bytes):
    gc.collect()
    buffers, initial_bytes = [], masks.read_heap_bytes()
    thread = threading.Thread(target=buffers.extend, args=[(bytes(buffer_bytes) for _ in range(2**26 // buffer_bytes))])
    thread.start()
    thread.join()
    assert masks.read_heap_bytes() - initial_bytes > 2**25


@GROWING_HEAPS
def test_sequence_fails_if_its_rebuilt_matcher_exceeds_the_limit(model, monkeypatch, bytes_per_s):
    with pytest.raises(ValueError, match="the schema is too expensive") as raised:
        compute_masks_with_fixed_cost(
            model, monkeypatch, 100, token_s=masks.MAX_MATCHER_WORK_S / 50, bytes_per_s=bytes_per_s
        )
    values = (value for entry in raised.traceback for value in entry.locals.values())
    assert not any(isinstance(value, masks.create_matcher) for value in values), "the error retains the matcher"


BOUNDED_STRING = {"type": "string", "maxLength": 65535}
GROWING_STATES = pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="each character adds lexer states, outside every memory budget"
)


@pytest.mark.parametrize(
    "schema",
    [
        BOUNDED_STRING,
        {"anyOf": [BOUNDED_STRING, {"type": "null"}]},
        pytest.param({"anyOf": [BOUNDED_STRING, {"type": "string", "format": "uri"}]}, marks=GROWING_STATES),
        pytest.param(BOUNDED_STRING | {"pattern": "^a*$"}, marks=GROWING_STATES),
    ],
)
def test_lexer_states_of_a_bounded_string_do_not_grow_with_its_length(model, schema):
    from llguidance import LLMatcher, LLParserLimits

    request = model.parse_request(prompt="Hi", response_format={"type": "json_schema", "schema": schema})
    limits = LLParserLimits(max_lexer_states=2000)
    matcher = LLMatcher(model.sampler._tokenizer, request.sampling.grammar, log_level=0, limits=limits)
    for token_id in model.encoder.encode('"' + "a" * 2500, add_special_tokens=False).ids:
        matcher.compute_bitmask()
        with expect_symptom():
            assert matcher.consume_token(token_id)

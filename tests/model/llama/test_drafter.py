"""The draft model of `model.draft`. Needs the extra `transformers`."""

import functools
import gc
import math
import random
import threading
import time
import weakref
from types import SimpleNamespace

import pytest

pytest.importorskip("numba")

from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend
from stagewire.model.interface import SamplingParams
from stagewire.model.llama import backend as llama_backend
from stagewire.model.llama.drafting import draft_model, drafter, loading
from stagewire.model.llama.drafting.acceptance import AcceptanceTable, Guess
from stagewire.model.reference import ReferenceModel
from tests.support.random_models import write_random_model

pytestmark = pytest.mark.extended

GREEDY = SamplingParams(400, ignore_eos=True)
SAMPLED = SamplingParams(400, seed=7, ignore_eos=True, temperature=0.8, top_p=0.9, frequency_penalty=0.5)


@pytest.fixture(scope="module")
def model_name(tmp_path_factory):
    return write_random_model(tmp_path_factory.mktemp("models") / "model", padding_count=9)


@pytest.fixture(autouse=True)
def free_steps(monkeypatch):
    """The measured costs then decide nothing."""
    monkeypatch.setattr(drafter, "_AVERAGE_WEIGHT", 0)


@pytest.fixture
def passes(monkeypatch):
    """The row counts of each pass of the draft model."""
    counts, run_pass = [], draft_model.DraftModel._run_pass

    def record_pass(model, contexts, chunks):
        counts.append(list(map(len, chunks)))
        return run_pass(model, contexts, chunks)

    monkeypatch.setattr(draft_model.DraftModel, "_run_pass", record_pass)
    return counts


def create_config(name, draft=None):
    return ModelConfig("transformers", name, 2, weight_format="int8", draft=draft, weight_cache_mib=0)


def wait_until(get_value):
    deadline = time.monotonic() + 120
    while not (value := get_value()):
        assert time.monotonic() < deadline
        time.sleep(0.002)
    return value


def load_stage(name, draft):
    stage = create_backend(create_config(name, draft)).load_stage(0)
    wait_until(lambda: stage.drafter)
    return stage


def join_threads(name):
    for thread in threading.enumerate():
        if thread.name == name:
            thread.join(120)
            assert not thread.is_alive()


@functools.cache
def load_reference(name):
    return ReferenceModel(create_config(name))


def generate_tokens(name, prompt_ids, sampling):
    return load_reference(name).generate(prompt_ids, sampling).token_ids


def draw_prompt(token_count, seed=0):
    return random.Random(seed).choices(range(256), k=token_count)


def request_drafts(sequence, new_ids, max_count=5):
    return sequence.request_drafts(new_ids, max_count, 0.0).result(120)


def wait_for_catch_up(sequence):
    request_drafts(sequence, [])
    wait_until(lambda: sequence.context and sequence.context.cache and sequence.context.pending_count < 64)


@pytest.mark.parametrize("sampling", [GREEDY, SAMPLED])
def test_model_predicts_itself_after_any_rewind(model_name, sampling):
    stage, prompt_ids, generator = load_stage(model_name, model_name), draw_prompt(20), random.Random(0)
    expected, index, new_ids = generate_tokens(model_name, prompt_ids, sampling), 0, []
    sequence = stage.drafter.open_sequence(sampling, prompt_ids, len(prompt_ids))
    while index < 350:
        count = generator.choice([0, 1, 2, 9, 31])
        assert request_drafts(sequence, new_ids, count) == expected[index : index + count]
        new_ids = expected[index : index + generator.randint(1, count + 2)]
        index += len(new_ids)


def test_wrong_guesses_leave_no_trace(model_name, tmp_path):
    stage = load_stage(model_name, draft_name := write_random_model(tmp_path / "draft", noise=0.1, padding_count=9))
    token_ids, reference, wrong_count = draw_prompt(20), ReferenceModel(create_config(draft_name)), 0
    expected, new_ids = generate_tokens(model_name, token_ids, GREEDY)[:60], []
    sequence = stage.drafter.open_sequence(GREEDY, token_ids, len(token_ids))
    while expected:
        draft_ids = request_drafts(sequence, new_ids)
        assert draft_ids == reference.generate(token_ids, SamplingParams(5, ignore_eos=True)).token_ids
        count = next(
            (index for index, pair in enumerate(zip(draft_ids, expected, strict=False)) if len({*pair}) > 1), 5
        )
        new_ids, expected, wrong_count = expected[: count + 1], expected[count + 1 :], wrong_count + (count < 5)
        token_ids = token_ids + new_ids
    assert wrong_count > 3


def test_streams_share_each_step(model_name, passes):
    stage, may_run = load_stage(model_name, model_name), threading.Event()
    stage.drafter._submit_command(may_run.wait)
    prompts = [list(range(10 * index, 10 * index + 9)) for index in range(3)]
    sequences = [stage.drafter.open_sequence(SAMPLED, prompt_ids, 9) for prompt_ids in prompts]
    futures = [sequence.request_drafts([], count, 0.0) for sequence, count in zip(sequences, (2, 3, 9), strict=True)]
    assert futures[2].cancel()
    may_run.set()
    for future, prompt_ids, count in zip(futures, prompts, (2, 3), strict=False):
        assert future.result(120) == generate_tokens(model_name, prompt_ids, SAMPLED)[:count]
    assert passes == [[9, 9], [1, 1], [1]]


def test_long_input_is_processed_only_on_demand_and_in_idle_time(model_name, passes, monkeypatch):
    monkeypatch.setattr(drafter, "BUSY_SHARE", 1e-9)
    stage, prompt_ids = load_stage(model_name, model_name), draw_prompt(250) * 2
    sequence = stage.drafter.open_sequence(SAMPLED, prompt_ids, len(prompt_ids))
    assert sequence.request_drafts([], 0, 0.0).done()
    time.sleep(0.05)
    assert not passes
    stage.activity.idle_since = math.inf
    assert sequence.request_drafts([], 5, 0.0).result(0) == prompt_ids[:5]  # Suffix drafts need no pass.
    wait_until(lambda: passes)
    time.sleep(0.05)
    assert passes == [[drafter.CHUNK_ROWS]]  # The share of a stage that is never idle.
    stage.activity.idle_since = 0.0
    wait_for_catch_up(sequence)
    assert request_drafts(sequence, []) == generate_tokens(model_name, prompt_ids, SAMPLED)[:5]


def test_memory_is_bounded_and_freed(model_name, monkeypatch):
    monkeypatch.setattr(draft_model, "MIN_CACHE_BYTES", 1000 * 6 * 4 * 72)  # 1,000 rows, so a window has 500.
    stage = load_stage(model_name, model_name)
    sequences = [stage.drafter.open_sequence(SAMPLED, draw_prompt(1500, seed), 1500) for seed in range(3)]
    for sequence in sequences[:2]:
        wait_for_catch_up(sequence)
    for index in range(40):
        request_drafts(sequences[index % 3], draw_prompt(30, index))
        caches = [item.context.cache for item in sequences]
        assert sum(cache.row_count for cache in caches if cache) <= 1000
    assert any(caches) and not all(caches)
    references = [weakref.ref(item) for item in (*filter(None, caches), *(item.context for item in sequences))]
    del caches
    for sequence in sequences:
        sequence.close()
    wait_until(lambda: not any(reference() for reference in references))


@pytest.mark.parametrize("padding_count", [0, 30])
def test_vocabularies_may_differ_in_padding(model_name, tmp_path, padding_count):
    stage = load_stage(model_name, write_random_model(tmp_path / "draft", padding_count=padding_count))
    vocab_size = stage.drafter._model._vocab_size
    sampling = SamplingParams(99, ignore_eos=True, temperature=9, logit_bias=((vocab_size - 1, 1.0),))
    draft_ids = request_drafts(stage.drafter.open_sequence(sampling, [1, vocab_size - 1], 2), [], 60)
    assert len(draft_ids) == 60 and max(draft_ids) < vocab_size


def test_other_tokenizer_is_refused(model_name, tmp_path, capfd):
    backend = create_backend(create_config(model_name, write_random_model(tmp_path / "draft", family="mistral")))
    stage = backend.load_stage(0)
    join_threads("load-model")
    assert stage.drafter is None and "choose a draft model with the same tokenizer" in capfd.readouterr().err
    assert backend.fingerprint == create_backend(create_config(model_name)).fingerprint


def test_failed_load_is_retried(model_name, tmp_path, capfd, monkeypatch):
    monkeypatch.setattr(loading, "RETRY_DELAYS_S", (0.01,))
    (directory := tmp_path / "draft").mkdir()
    stage = create_backend(create_config(model_name, str(directory))).load_stage(0)
    wait_until(lambda: "draft_model_failed" in capfd.readouterr().err)
    write_random_model(tmp_path / "complete")
    (tmp_path / "complete").replace(directory)
    wait_until(lambda: stage.drafter)


def test_stage_neither_waits_for_the_load_nor_is_kept_by_it(model_name, monkeypatch):
    may_load, check_vocabularies = threading.Event(), loading.check_vocabularies
    monkeypatch.setattr(loading, "check_vocabularies", lambda *files: may_load.wait(120) and check_vocabularies(*files))
    backend = llama_backend.TransformersBackend(create_config(model_name, model_name))
    reference = weakref.ref(stage := backend.load_stage(0))
    assert stage.drafter is None
    del stage
    assert reference() is None
    may_load.set()
    join_threads("load-model")
    reference = weakref.ref(load_stage(model_name, model_name).drafter)
    gc.collect()
    wait_until(lambda: reference() is None)


def test_failed_step_leaves_suffix_drafts(model_name, monkeypatch, capfd):
    stage = load_stage(model_name, model_name)
    sequence = stage.drafter.open_sequence(GREEDY, [1, 2, 3] * 4, 12)
    with monkeypatch.context() as patch:
        patch.setattr(draft_model.DraftModel, "_run_pass", lambda *_: 1 / 0)
        assert request_drafts(sequence, []) == [1, 2, 3, 1, 2]
    assert request_drafts(sequence, [1]) == [2, 3, 1, 2, 3]
    assert "ZeroDivisionError" in capfd.readouterr().err
    assert len(request_drafts(stage.drafter.open_sequence(GREEDY, [5], 1), [])) == 5


def test_hung_step_delays_only_one_request(model_name):
    stage, may_run, is_running = load_stage(model_name, model_name), threading.Event(), threading.Event()
    sequence = stage.drafter.open_sequence(GREEDY, [5], 1)
    stage.drafter._submit_command(lambda: is_running.set() or may_run.wait())
    assert is_running.wait(120) and sequence.request_drafts([], 5, 0.0).cancel()
    assert sequence.request_drafts([6], 5, 0.0).result(0) == []
    may_run.set()
    wait_until(lambda: len(request_drafts(sequence, [])) == 5)


def test_slow_steps_stop_until_a_probe_is_quick(model_name, passes, monkeypatch):
    clock, run_pass = SimpleNamespace(now=0.0, step_s=0.6, draft_count=0), draft_model.DraftModel._run_pass

    def run_slow_pass(*arguments):
        clock.now += clock.step_s
        return run_pass(*arguments)

    def count_steps(lap_count):
        passes.clear()
        for _ in range(lap_count):
            clock.now += 0.5
            new_ids = [expected.pop(0) for _ in range(1 + clock.draft_count)]
            clock.draft_count = len(request_drafts(sequence, new_ids, 3))
        return len(passes)

    monkeypatch.setattr(draft_model.DraftModel, "_run_pass", run_slow_pass)
    monkeypatch.setattr(drafter, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(drafter, "_AVERAGE_WEIGHT", 1)
    monkeypatch.setattr(drafter, "PROBE_SHARE", 1 / 16)
    stage, expected = load_stage(model_name, model_name), generate_tokens(model_name, [5], GREEDY)
    sequence = stage.drafter.open_sequence(GREEDY, [5], 1)
    count_steps(10)
    assert count_steps(60) <= 12
    clock.step_s = 0.01
    count_steps(30)
    assert count_steps(10) >= 10


def test_useless_draft_model_stops(model_name, tmp_path, passes, monkeypatch):
    monkeypatch.setattr(drafter, "PROBE_SHARE", 1e-9)
    stage, prompt_ids = load_stage(model_name, write_random_model(tmp_path / "draft", noise=9)), draw_prompt(20)
    sequence = stage.drafter.open_sequence(SAMPLED, prompt_ids, len(prompt_ids))
    for index, token_id in enumerate(generate_tokens(model_name, prompt_ids, SAMPLED)):
        if index == 200:
            passes.clear()
        sequence.request_drafts([token_id], 31, 0.3).result(120)
    assert not passes


def test_acceptance_follows_the_outcomes():
    table, guess = AcceptanceTable(), Guess(1, 0.95, is_sampled=False, is_repeated=False)
    for index in range(300):
        table.record_outcome(guess, index % 4)
    assert table.estimate_acceptance(guess) == pytest.approx(0.25, abs=0.03)
    assert table.estimate_acceptance(guess._replace(is_sampled=True)) > 0.9

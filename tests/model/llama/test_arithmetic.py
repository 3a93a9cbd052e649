"""The parts of the transformers backend that need only numpy."""

import itertools
import os
import subprocess
import sys
from fractions import Fraction

import numpy as np
import pytest

from stagewire.errors import UsageError
from stagewire.model.interface import SamplingParams, SamplingState
from stagewire.model.llama import arithmetic
from stagewire.model.llama.architecture import parse_architecture
from stagewire.model.llama.sampling import TokenSampler, select_token
from stagewire.model.llama.self_test import PseudorandomTensors, check_arithmetic
from stagewire.model.llama.stage import LlamaStage

CONFIG_JSON = {
    "model_type": "llama",
    "vocab_size": 100,
    "hidden_size": 48,
    "intermediate_size": 80,
    "num_hidden_layers": 3,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "max_position_embeddings": 256,
}


def create_stage(layer_indexes=range(3), eos_token_ids=()):
    return LlamaStage(
        parse_architecture(CONFIG_JSON), PseudorandomTensors(), layer_indexes, TokenSampler(eos_token_ids)
    )


def forward_tokens(stage, cache, token_ids):
    activations = stage.embed_tokens(token_ids)
    stage.forward([cache], [len(token_ids)], activations)
    return activations


@pytest.mark.parametrize("has_outliers", [False, True])
def test_dot_product_has_no_rounding_error(has_outliers):
    values = np.random.default_rng(0).uniform(0.99, 1, (2, 4096))  # Equal signs give the largest partial sums.
    if has_outliers:
        values **= 3000
    vector, row = values[:1], arithmetic.round_rows(values[1:])
    terms = zip(arithmetic._round_vectors(vector)[0], row[0], strict=True)
    assert Fraction(arithmetic.multiply_rows(vector, row).item()) == sum(Fraction(a) * Fraction(b) for a, b in terms)
    assert np.array_equal(row, row.astype(np.float32))


def test_polynomials_agree_with_numpy():
    values = np.linspace(-80, 80, 10001)
    np.testing.assert_allclose(arithmetic.compute_exp(values), np.exp(values), rtol=1e-9)
    angles = np.linspace(0, 131072, 10001)
    np.testing.assert_allclose(arithmetic.compute_cos_and_sin(angles), [np.cos(angles), np.sin(angles)], atol=1e-9)


@pytest.mark.parametrize("chunk_size", [1, 7, 16, 33])
@pytest.mark.parametrize("block_count", [0, 2])
def test_replay_is_bit_identical_for_any_chunk_size(chunk_size, block_count):
    stage, token_ids = create_stage(), list(range(100))
    cache = stage.create_cache([])
    expected = forward_tokens(stage, cache, token_ids)

    restored = stage.create_cache([cache.read_block(index) for index in range(block_count)])
    starts = range(16 * block_count, 100, chunk_size)
    actual = b"".join(forward_tokens(stage, restored, token_ids[start : start + chunk_size]) for start in starts)
    assert actual == expected[-len(actual) :]
    assert restored.read_block(5) == cache.read_block(5)


def test_result_is_independent_of_the_stage_boundaries():
    whole, first, second = create_stage(), create_stage(range(1)), create_stage(range(1, 3))
    activations = forward_tokens(first, first.create_cache([]), [1, 2, 3])
    second.forward([second.create_cache([])], [3], activations)
    assert activations == forward_tokens(whole, whole.create_cache([]), [1, 2, 3])


@pytest.mark.parametrize(
    "variables",
    [
        {"OPENBLAS_NUM_THREADS": "1"},
        {"OPENBLAS_NUM_THREADS": "3"},
        {
            "OPENBLAS_CORETYPE": "Nehalem",
            "NPY_DISABLE_CPU_FEATURES": " ".join(np.show_config("dicts")["SIMD Extensions"].get("found", [])),
        },
    ],
    ids=["one thread", "three threads", "baseline instruction set"],
)
def test_self_test_digest_is_independent_of_the_cpu(variables):
    script = "from stagewire.model.llama.self_test import check_arithmetic; check_arithmetic()"
    assert subprocess.run([sys.executable, "-c", script], env=os.environ | variables).returncode == 0


def test_self_test_refuses_inexact_sums(monkeypatch):
    monkeypatch.setattr(arithmetic, "_round_vectors", lambda vectors: vectors)
    with pytest.raises(UsageError, match="self-test"):
        check_arithmetic()


@pytest.mark.parametrize(
    ("temperature", "top_p", "expected_shares"),
    [(0, 1, [0, 1, 0, 0]), (1, 1, [0.1, 0.6, 0.3, 0]), (1, 0.8, [0, 2 / 3, 1 / 3, 0]), (2, 0, [0, 1, 0, 0])],
)
def test_sampling_follows_the_distribution(temperature, top_p, expected_shares):
    logits = np.append(np.log([0.1, 0.6, 0.3]), -np.inf)
    sampling = SamplingParams(1, seed=2**64 - 1, temperature=temperature, top_p=top_p)
    token_ids = [select_token(logits, sampling, token_index) for token_index in range(2000)]
    np.testing.assert_allclose(np.bincount(token_ids, minlength=4) / 2000, expected_shares, rtol=0.15)


def sample_token(stage, activation, sampling, token_index):
    return stage.sample_tokens([SamplingState(sampling, [1] * (token_index + 1), 1)], [activation])[0].token_id


def test_end_of_sequence_obeys_min_tokens_and_ignore_eos():
    stage = create_stage()
    activation = forward_tokens(stage, stage.create_cache([]), [1])
    best_id = sample_token(stage, activation, SamplingParams(9), 0)
    stage = create_stage(eos_token_ids=[best_id])
    assert sample_token(stage, activation, SamplingParams(9, min_tokens=1), 1) is None
    assert sample_token(stage, activation, SamplingParams(9, min_tokens=1), 0) not in (None, best_id)
    assert sample_token(stage, activation, SamplingParams(9, ignore_eos=True), 0) == best_id


@pytest.mark.parametrize("vocab_size", [100, 3000, 100_000])
def test_each_layer_belongs_to_one_stage(vocab_size):
    architecture = parse_architecture(CONFIG_JSON | {"num_hidden_layers": 30, "vocab_size": vocab_size})
    for stage_count in range(1, 31):
        stages = architecture.split_layers(stage_count)
        assert len(stages) == stage_count and all(stages)
        assert list(itertools.chain(*stages)) == list(range(30))
    with pytest.raises(UsageError, match="30 layers"):
        architecture.split_layers(31)


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        ({"model_type": "gpt2"}, "gpt2"),
        ({"hidden_act": "gelu"}, "gelu"),
        ({"rope_scaling": {"type": "yarn"}}, "yarn"),
        ({"quantization_config": {"bits": 4}}, "quantized"),
        ({"hidden_size": None}, "hidden_size"),
    ],
)
def test_unsupported_architecture_is_refused(change, expected_message):
    with pytest.raises(UsageError, match=expected_message):
        parse_architecture(CONFIG_JSON | change)

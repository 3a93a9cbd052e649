"""Compares the sampler with the transformers library, and with itself on other instruction sets."""

import importlib
import os
import subprocess
import sys

import numpy as np
import pytest

from stagewire.model.interface import SamplingParams, SamplingState
from stagewire.model.logprobs import decode_logprobs

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")
sampling = pytest.importorskip("stagewire.model.llama.sampling")

DIGEST_SCRIPT = """
import hashlib, numpy as np
from stagewire.model.llama.token_weights import compute_log_total, compute_weights
logits = (np.arange(50_001) * 7919 % 50_001).astype(np.float32) / np.float32(-1499)
weights = compute_weights(logits, 0.0, 0.7)
print(hashlib.sha256(weights.astype("<i8").tobytes()).hexdigest()[:16], compute_log_total(weights).hex())
"""


def sample_token(logits, token_ids=(0,), prompt_count=1, eos_token_ids=(), **parameters):
    state = SamplingState(SamplingParams(9, **parameters), list(token_ids), prompt_count)
    return sampling.TokenSampler(eos_token_ids).sample_token(state, np.array(logits, np.float32)).token_id


@pytest.mark.parametrize(
    "parameters",
    [{}, {"top_p": 0.8}, {"top_p": 0.0}, {"top_k": 5}, {"top_k": 9999}, {"min_p": 0.2}, {"top_k": 9, "top_p": 0.7}],
)
@pytest.mark.parametrize("temperature", [0.6, 1.5])
def test_distribution_equals_that_of_transformers(temperature, parameters):
    torch, transformers = map(importlib.import_module, ["torch", "transformers"])
    logits = np.random.default_rng(0).standard_normal(1500, np.float32) * 4
    warpers = {"top_k": "TopKLogitsWarper", "top_p": "TopPLogitsWarper", "min_p": "MinPLogitsWarper"}
    scores = torch.tensor(logits[None]) / temperature
    for name, value in parameters.items():
        scores = getattr(transformers, warpers[name])(value)(None, scores)
    expected_shares = scores.softmax(-1)[0].numpy()
    parameters = SamplingParams(1, seed=2**64 - 1, temperature=temperature, **parameters)
    token_ids = [sampling.select_token(logits, parameters, token_index) for token_index in range(4000)]
    assert expected_shares[token_ids].all()
    np.testing.assert_allclose(np.bincount(token_ids, minlength=len(logits)) / 4000, expected_shares, atol=0.025)


@pytest.mark.parametrize(
    ("parameters", "expected_id"),
    [
        ({}, 0),
        ({"repetition_penalty": 2.0}, 3),  # Only this penalty counts the prompt.
        ({"presence_penalty": 1.2}, 2),
        ({"presence_penalty": 0.8}, 0),
        ({"frequency_penalty": 0.8}, 2),
        ({"frequency_penalty": 0.4}, 0),
        ({"logit_bias": ((0, -100.0), (3, 1.5))}, 3),
    ],
)
def test_penalties_and_bias_change_the_best_token(parameters, expected_id):
    assert sample_token([5, 4.2, 4, 3], token_ids=[2, 0, 0, 1], **parameters) == expected_id


def test_end_of_sequence_obeys_min_tokens_and_ignore_eos():
    assert sample_token([2, 1], token_ids=[1, 1], eos_token_ids=[0], min_tokens=1) is None
    assert sample_token([2, 1], eos_token_ids=[0], min_tokens=1) == 1
    assert sample_token([2, 1], eos_token_ids=[0], ignore_eos=True) == 0


def test_logits_that_are_not_finite_are_an_error():
    with pytest.raises(FloatingPointError):
        sample_token([1, np.nan])


def test_logprobs_are_the_log_softmax_of_the_unmodified_logits(tmp_path):
    model = tiny_models.TinyModel(tmp_path, "plain")
    logits = np.random.default_rng(0).standard_normal(model.encoder.get_vocab_size(), np.float32) * 4
    expected = logits - np.logaddexp.reduce(logits.astype(np.float64))
    token_id = model.encoder.token_to_id("Hello")
    parameters = SamplingParams(1, temperature=0.5, logit_bias=((token_id, 100.0),), top_logprobs=3)
    sampled, *top = decode_logprobs(model.sampler.sample_token(SamplingState(parameters, [0], 1), logits).logprobs)
    assert sampled.token_bytes == b"Hello"
    actual = [entry.logprob for entry in (sampled, *top)]
    np.testing.assert_allclose(actual, [expected[token_id], *np.sort(expected)[:-4:-1]], atol=1e-6)


@pytest.mark.parametrize("variables", [{}, {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""}])
def test_weights_are_independent_of_the_instruction_set(variables):
    output = subprocess.check_output([sys.executable, "-c", DIGEST_SCRIPT], env=os.environ | variables, text=True)
    assert output.split() == ["9f5cddd6c00f2a7a", "0x1.bd34eb9ea8d20p+2"]


@pytest.mark.parametrize("family", ["plain", "mistral"])
def test_logprobs_have_the_bytes_of_all_256_byte_tokens(tmp_path, family):
    model = tiny_models.TinyModel(tmp_path, family)
    logits = np.zeros(model.encoder.get_vocab_size(), np.float32)
    state = SamplingState(SamplingParams(1, ignore_eos=True, top_logprobs=len(logits)), [0], 1)
    entries = decode_logprobs(model.sampler.sample_token(state, logits).logprobs)
    assert {bytes([value]) for value in range(256)} <= {entry.token_bytes for entry in entries}

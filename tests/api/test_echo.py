"""`echo`, and the routes of a real tokenizer."""

import json
from types import SimpleNamespace

import pytest

from stagewire.api.errors import ApiError
from stagewire.config import Config
from stagewire.entry.scheduler import ServedModel
from stagewire.model.interface import SamplingState
from stagewire.model.logprobs import decode_logprobs
from tests.support.answers import build_result, check_resumes, create_state, render_events
from tests.support.http_api import serve_scripted_api

tiny_models = pytest.importorskip("tests.support.tiny_models")
np = pytest.importorskip("numpy")

PROMPT = "Hello 波 there,\n\nthe weather"


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return tiny_models.TinyModel(tmp_path_factory.mktemp("model"), "plain")


def compute_logits(model, token_ids, preferred_id=None):
    logits = np.random.default_rng(token_ids).standard_normal(model.tokenizer.vocabulary_size, np.float32)
    logits[model.eos_id] = -9
    if preferred_id is not None:
        logits[preferred_id] = 9
    return logits


def answer_prompt(model, preferred_id=None, **body):
    """The logits depend on all earlier tokens, and the sampler's state is lost before each."""
    request = model.parse_request(**body)
    token_ids, samples, reason = list(request.prompt_ids), [], "length"
    while len(samples) < request.sampling.max_tokens:
        state = SamplingState(request.sampling, token_ids, len(request.prompt_ids))
        sample = model.sampler.sample_token(state, compute_logits(model, token_ids, preferred_id))
        if sample.token_id is None:
            reason = "stop"
            break
        token_ids.append(sample.token_id)
        samples.append(sample)
    logprobs = [sample.logprobs for sample in samples]
    output = SimpleNamespace(token_ids=token_ids[len(request.prompt_ids) :], logprobs=logprobs, finish_reason=reason)
    return create_state(model.tokenizer, request, output, "cmpl-1")


@pytest.mark.parametrize("logprobs", [None, 2])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"temperature": 1, "seed": 3, "frequency_penalty": 2, "repetition_penalty": 1.5, "stop": ["\n", "there"]},
        {"min_tokens": 3, "logit_bias": {"70": 2}, "presence_penalty": 1, "stop": ["weather"]},
    ],
)
def test_echo_only_prepends_the_prompt(model, options, logprobs):
    body = {"prompt": PROMPT, "max_tokens": 12, "logprobs": logprobs, **options}
    expected, state = build_result(answer_prompt(model, **body)), answer_prompt(model, echo=True, **body)
    result, prefix = build_result(state), PROMPT if logprobs is None else f"<|im_start|>{PROMPT}"
    [choice], [expected_choice] = result["choices"], expected["choices"]
    assert (choice["text"], result["usage"]) == (prefix + expected_choice["text"], expected["usage"])
    check_resumes(state)
    chunks = [json.loads(event.data)["choices"][0] for event in render_events(state)[:-1]]
    assert "".join(chunk["text"] for chunk in chunks) == choice["text"]
    if logprobs is not None:
        prompt_count = result["usage"]["prompt_tokens"]
        expected_logprobs = expected_choice["logprobs"]
        expected_logprobs["text_offset"] = [offset + len(prefix) for offset in expected_logprobs["text_offset"]]
        for name, values in choice["logprobs"].items():
            assert values[prompt_count:] == expected_logprobs[name]
            assert values == [value for chunk in chunks[:-1] for value in chunk["logprobs"][name]]
        assert choice["logprobs"]["text_offset"][:2] == [0, len("<|im_start|>")]


@pytest.mark.parametrize(("max_tokens", "further_count"), [(0, 0), (1, 1), (5, 1)])
def test_each_prompt_token_is_scored_and_an_end_of_sequence_follows(model, max_tokens, further_count):
    """lm-evaluation-harness drops the last logprob, so it must not be the prompt's."""
    token_ids = [*model.tokenizer.encode_text(PROMPT), model.eos_id]
    body = {"prompt": [token_ids], "echo": True, "logprobs": 1, "max_tokens": max_tokens, "logit_bias": {"70": -5}}
    state = answer_prompt(model, model.eos_id, **body)
    first, *actual = build_result(state)["choices"][0]["logprobs"]["token_logprobs"]
    rows = (compute_logits(model, token_ids[:count], model.eos_id) for count in range(1, len(token_ids) + 1))
    expected = [row[i] - np.log(np.exp(row).sum()) for row, i in zip(rows, [*token_ids[1:], model.eos_id], strict=True)]
    assert first is None and actual == pytest.approx(expected[: len(token_ids) - 1 + further_count], abs=1e-4)
    assert len(decode_logprobs(state.logprobs[0])) == 2


def test_echo_without_an_answer_streams_the_prompt(model):
    state = answer_prompt(model, model.eos_id, prompt=PROMPT, echo=True)
    assert [json.loads(event.data)["choices"][0]["text"] for event in render_events(state)[:-1]] == [PROMPT]


@pytest.mark.parametrize(
    ("name", "fields"),
    [
        ("max_tokens", {"max_tokens": 0}),
        ("max_tokens", {"max_tokens": 0, "logprobs": 0, "prompt": [5]}),
        ("echo", {"logprobs": 0, "response_format": {"type": "json_object"}}),
        ("prompt", {"prompt": [5, 10_000]}),
    ],
)
def test_echo_that_cannot_be_answered_is_refused(model, name, fields):
    with pytest.raises(ApiError) as raised:
        model.parse_request(**{"prompt": PROMPT, "echo": True, **fields})
    assert (raised.value.status, raised.value.parameter) == (400, name)


async def test_tokenizer_routes_agree_with_the_tokenizer(model):
    async def post_json(path, **body):
        return await (await api.session.post(path, json=body)).json()

    backend = SimpleNamespace(model_id="tiny", max_context_tokens=4096, fingerprint="tiny")
    async with serve_scripted_api(models=[ServedModel(backend, model.tokenizer, Config())]) as api:
        text = f" {PROMPT}<|im_end|>"
        token_ids = (await post_json("/tokenize", prompt=text, add_special_tokens=False))["tokens"]
        assert (await post_json("/tokenize", prompt=text))["tokens"] == model.encoder.encode(text).ids
        assert token_ids == model.encoder.encode(text).ids[1:]
        assert await post_json("/detokenize", tokens=token_ids) == {"prompt": text}
        assert (await post_json("/detokenize", tokens=[10_000]))["error"]["param"] == "tokens"
        chat_ids = (await post_json("/tokenize", messages=[{"role": "user", "content": text}]))["tokens"]
        assert chat_ids.count(model.eos_id) == 1  # The template's, and not the message's.
        description = await (await api.session.get("/tokenizer_info")).json()
        assert (description["eos_token"], description["chat_template"]) == ("<|im_end|>", tiny_models.PLAIN_TEMPLATE)


@pytest.mark.parametrize("prompt", ["🦜", "🦜 there"])
def test_first_token_with_an_incomplete_character_is_labelled_by_its_bytes(model, prompt):
    token_ids = model.tokenizer.encode_continuation(prompt)
    choice = build_result(answer_prompt(model, prompt=token_ids, echo=True, logprobs=0, max_tokens=0))["choices"][0]
    assert (choice["text"], choice["logprobs"]["tokens"][:2]) == (prompt, ["bytes:\\xf0", "bytes:\\x9f"])

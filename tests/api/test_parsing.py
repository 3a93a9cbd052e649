import json
import subprocess
import sys
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stagewire.api.errors import ApiError
from stagewire.api.fields import may_have_schema
from stagewire.api.parsing import parse_generation_request
from stagewire.config import Config, ModelConfig
from stagewire.model.backends import create_backend
from stagewire.model.interface import SamplingParams

CONFIG = Config()
BACKEND = create_backend(CONFIG.model)
TOKENIZER = BACKEND.load_tokenizer()
CONTEXT_TOKENS = BACKEND.max_context_tokens
MESSAGES = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "Hello wörld"}]


def parse_request(body, endpoint=None, tokenizer=TOKENIZER):
    encoded = body if isinstance(body, bytes) else json.dumps(body).encode()
    return parse_generation_request(encoded, endpoint, BACKEND, tokenizer, CONFIG)


def capture_error(body, **options):
    with pytest.raises(ApiError) as raised:
        parse_request(body, **options)
    return raised.value


def test_sampling_parameters_are_read():
    body = {"max_tokens": 9, "min_tokens": 2, "seed": -1, "ignore_eos": True, "temperature": 1, "top_p": 0.5}
    parsed = parse_request({"prompt": "a b", "stop": "x", **body})
    assert parsed.prompt_ids == TOKENIZER.encode_text("a b")
    assert parsed.sampling == SamplingParams(9, 2, 2**64 - 1, True, 1.0, 0.5, ("x",), stop_start_index=2)


@pytest.mark.parametrize(
    "body",
    [
        {"messages": [{"role": "developer", "content": "Be brief."}, MESSAGES[1]]},
        {"messages": [{**message, "content": [{"type": "text", "text": message["content"]}]} for message in MESSAGES]},
        {"messages": [{**message, "tool_calls": [], "refusal": None, "audio": None} for message in MESSAGES]},
        {"messages": MESSAGES, **dict.fromkeys(["model", "stop", "n", "tools", "max_tokens", "stream_options"])},
        {"messages": MESSAGES, "n": 1, "frequency_penalty": 0.0, "logprobs": False, "tools": [], "logit_bias": {}},
        {"messages": MESSAGES, "store": False, "service_tier": "auto", "metadata": {"a": [1]}, "chat_id": "x"},
        {"messages": MESSAGES, "stop": [""]},
        {"messages": MESSAGES, "reasoning_effort": "high", "enable_thinking": True, "verbosity": "low"},
        {"instructions": "Be brief.", "input": "Hello wörld"},
        {"input": [MESSAGES[0], {"role": "user", "content": [{"type": "input_text", "text": "Hello wörld"}]}]},
        json.dumps({"messages": MESSAGES, "n": None}, indent=2).replace("\n", "\r\n").encode("utf-8-sig"),
    ],
)
def test_equivalent_bodies_give_the_same_request(body):
    parsed = parse_request(body)
    assert parsed.prompt_ids == TOKENIZER.encode_chat(MESSAGES)
    assert parsed.sampling == SamplingParams(max_tokens=512)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("n", 2),
        ("logprobs", 0),
        ("echo", True),
        ("tools", [{"type": "function"}]),
        ("response_format", {"type": "json_object"}),
        ("frequency_penalty", 0.5),
        ("top_k", 40),
        ("previous_response_id", "resp_1"),
        ("moderation", {"model": "omni-moderation-latest"}),
        ("grammar", 'root ::= "yes"'),
        ("json_schema", {"type": "object"}),
        ("repeat_penalty", 1.2),
        ("n_predict", 3),
        ("mirostat", 2),
        ("background", True),
        ("chat_template_kwargs", {"style": "brief"}),
        ("cache_salt", ""),
        ("tool_choice", "required"),
        ("tool_choice", {"type": "function", "function": {"name": "absent"}}),
        ("tools", [{"type": "web_search"}]),
        ("tools", [{"type": "function", "name": 'a"b'}]),
        ("tools", [{"type": "function", "name": "f", "description": "x" * 2**18}]),
        ("messages", [{"role": "user", "content": "x", "prefix": True}]),
        ("messages", [{}] * 3),
        ("max_token", 5),
        ("maxTokens", 5),
        ("max_tokens", 513),
        ("max_tokens", 0),
        ("max_tokens", True),
        ("max_completion_tokens", 5.5),
        ("temperature", "nan"),
        ("messages", [{"role": "system", "contents": "x"}, MESSAGES[1]]),
        ("min_tokens", 513),
        ("temperature", -1),
        ("stop", [1]),
        ("stream", "yes"),
        ("prompt", "both"),
        ("messages", []),
        ("messages", [{"role": "user", "content": " "}]),
        ("messages", [{"role": "user", "content": "\ud800"}]),
        ("messages", [{"role": "tool", "content": "x"}]),
        ("messages", [{"role": "assistant", "content": "x", "tool_calls": [{}]}]),
        ("messages", [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:,"}}]}]),
    ],
)
def test_invalid_parameter_is_named(name, value):
    error = capture_error({"messages": MESSAGES, name: value})
    assert error.status == 400
    if error.code != "invalid_json":
        assert error.parameter == name
        assert name in error.message


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"[]",
        b"{}",
        b'{"prompt": "a"',
        b'{"prompt": "\xff"}',
        b'{"prompt": "\\udc00"}',
        b'{"prompt": ["a", "b"]}',
        b'{"prompt": [[1], [2]]}',
        b'{"prompt": "a", "temperature": 1e999}',
        pytest.param(b'{"prompt": "a", "x": ' + b"[" * 2_000_000 + b"]" * 2_000_000 + b"}", id="nested"),
        pytest.param(b'{"prompt": "a", "x": [' + b'"\\\\",' * 200_000 + b'""]}', id="many-strings"),
    ],
)
def test_malformed_body_is_refused(body):
    assert capture_error(body).status == 400


def test_numbers_are_coerced_and_text_is_not():
    parsed = parse_request({"prompt": "null", "stop": "null", "max_tokens": 6.0, "seed": "3", "stream": "false"})
    assert (parsed.prompt_ids, parsed.is_streaming) == (TOKENIZER.encode_text("null"), False)
    assert parsed.sampling == SamplingParams(max_tokens=6, seed=3, stop=("null",))


def test_unknown_model_is_not_found():
    assert capture_error({"model": "other", "prompt": "a"}).status == 404


def test_alias_names_the_model():
    config = Config(model=ModelConfig(aliases=("gpt-4o",)))
    assert parse_generation_request(b'{"model": "gpt-4o", "prompt": "a"}', None, BACKEND, TOKENIZER, config).prompt_ids


def test_name_of_a_message_is_in_the_prompt():
    parsed = parse_request({"messages": [{"role": "user", "name": "ada", "content": "Hi"}]})
    assert parsed.prompt_ids == TOKENIZER.encode_text("user: ada: Hi assistant:")


@pytest.mark.parametrize("name", ["instructions", "reasoning_effort"])
def test_chat_field_is_refused_with_a_plain_prompt(name):
    assert capture_error({"prompt": "a", name: "high"}).parameter == name


@pytest.mark.parametrize(
    "fields",
    [
        *({"reasoning": {"context": context}} for context in ("auto", "current_turn", "all_turns")),
        *({"reasoning": {name: "detailed"}} for name in ("summary", "generate_summary")),
        {"reasoning": {"summary": "concise", "mode": "standard"}},
        {"include": ["file_search_call.results", "reasoning.encrypted_content"]},
    ],
)
def test_option_of_the_sdk_that_needs_no_feature_is_accepted(fields):
    assert parse_request({"input": "a", **fields}).prompt_ids == parse_request({"input": "a"}).prompt_ids


@pytest.mark.parametrize("fields", [{"refusal": "No"}, {"content": [{"type": "refusal", "refusal": "No"}]}])
def test_refusal_is_content(fields):
    prompts = [parse_request({"messages": [{"role": "assistant", **item}]}) for item in (fields, {"content": "No"})]
    assert prompts[0].prompt_ids == prompts[1].prompt_ids


def test_background_response_must_be_stored():
    assert capture_error({"input": "a", "background": True, "store": False}).parameter == "background"


def test_default_seed_derives_from_the_request_id():
    real_tokenizer = SimpleNamespace(encode_text=TOKENIZER.encode_text)

    def get_seed(request_id, tokenizer=real_tokenizer, **fields):
        body = json.dumps({"prompt": "a", "temperature": 1, **fields}).encode()
        return parse_generation_request(body, None, BACKEND, tokenizer, CONFIG, request_id=request_id).sampling.seed

    assert get_seed("cmpl-1") == get_seed("cmpl-1") != get_seed("cmpl-2")
    assert get_seed("cmpl-1", seed=0) == get_seed("cmpl-1", temperature=0) == get_seed("cmpl-1", TOKENIZER) == 0


@pytest.mark.parametrize("fields", [{}, {"max_tokens": 99}])
def test_context_overflow_has_the_words_that_clients_search_for(fields):
    error = capture_error({"prompt": "a " * CONTEXT_TOKENS, **fields})
    assert error.code == "context_length_exceeded" and error.code in error.message
    assert error.message.startswith(f"This model's maximum context length is {CONTEXT_TOKENS} tokens")


def test_limit_shrinks_to_fit_the_context():
    prompt = "a " * (CONTEXT_TOKENS - 3)
    assert parse_request({"prompt": prompt}).sampling.max_tokens == 3
    assert parse_request({"prompt": prompt, "max_tokens": 4}).sampling.max_tokens == 3


def test_reasoning_of_the_last_turn_counts_towards_the_early_refusal():
    answer = {"role": "assistant", "content": "a", "reasoning": "word " * 2 * CONTEXT_TOKENS}
    assert capture_error({"messages": [*MESSAGES, answer]}).code == "context_length_exceeded"
    assert parse_request({"messages": [answer, MESSAGES[1]]}).prompt_ids


def test_early_refusal_accepts_the_longest_prompt():
    assert len(parse_request({"prompt": "abcdefgh   " * (CONTEXT_TOKENS - 1)}).prompt_ids) == CONTEXT_TOKENS - 1


def test_oversized_prompt_is_refused_after_tokenizing_about_one_context():
    class CountingTokenizer:
        token_count = 0

        def encode_text(self, text):
            token_ids = TOKENIZER.encode_text(text)
            self.token_count += len(token_ids)
            return token_ids

    tokenizer = CountingTokenizer()
    assert capture_error({"prompt": "a " * 4_000_000}, tokenizer=tokenizer).code == "context_length_exceeded"
    assert tokenizer.token_count < 1.2 * CONTEXT_TOKENS


def test_parser_and_metrics_do_not_import_aiohttp():
    code = "import sys, stagewire.api.parsing, stagewire.api.metrics; sys.exit('aiohttp' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


FIELD_NAMES = st.sampled_from(
    [
        *("model", "prompt", "messages", "input", "instructions", "max_tokens", "min_tokens", "seed", "ignore_eos"),
        *("temperature", "top_p", "stop", "stream", "stream_options", "include_usage", "user", "metadata", "n"),
        *("role", "content", "type", "text", "tools", "logprobs", "background"),
        *("tool_choice", "tool_calls", "function", "name", "response_format", "reasoning", "logit_bias", "include"),
    ]
)
TEXTS = st.text(st.characters(), max_size=12) | st.sampled_from(["user", "text", "synthetic", "\ud800", "\udc00"])
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | TEXTS,
    lambda values: st.lists(values, max_size=3) | st.dictionaries(FIELD_NAMES | TEXTS, values, max_size=3),
    max_leaves=8,
)
VALID_BODIES = st.sampled_from([{"prompt": "a b", "max_tokens": 12}, {"messages": MESSAGES}, {"input": MESSAGES}])


def assert_valid_or_refused(body):
    try:
        parsed = parse_request(body)
    except ApiError as error:
        assert error.status in (400, 404)
        assert json.loads(error.render_body())["error"]["message"]
    else:
        sampling = parsed.sampling
        assert parsed.prompt_ids and 0 <= sampling.seed < 2**64
        assert 0 <= sampling.min_tokens <= sampling.max_tokens <= 512
        assert all(text.encode() for text in (*sampling.stop, parsed.user or "none"))


@settings(max_examples=500)
@given(VALID_BODIES, st.dictionaries(FIELD_NAMES | TEXTS, JSON_VALUES, max_size=3))
def test_arbitrary_fields_are_valid_or_refused(body, fields):
    assert_valid_or_refused({**body, **fields})


@settings(max_examples=500)
@given(VALID_BODIES, st.integers(0, 120), st.integers(0, 4), st.binary(max_size=6))
def test_corrupted_bytes_are_valid_or_refused(body, offset, removed_count, inserted):
    encoded = json.dumps(body).encode()
    assert_valid_or_refused(encoded[:offset] + inserted + encoded[offset + removed_count :])


@pytest.mark.parametrize("name", ["tools", "response_format", "\\u0074ools"])
def test_body_with_a_schema_is_not_parsed_on_the_event_loop(name):
    assert may_have_schema(f'{{"prompt": "a", "{name}": {{}}}}'.encode())
    assert not may_have_schema(json.dumps({"prompt": "tools, wörld"}).encode())


@pytest.mark.parametrize("name", ["max_tokens", "max_completion_tokens", "max_output_tokens"])
def test_real_model_clamps_an_output_limit_to_its_context_and_configuration(name):
    backend = SimpleNamespace(model_id="real", max_context_tokens=8192)

    def parse_limit(limit, **options):
        config = Config(model=ModelConfig(backend="transformers", **options))
        body = json.dumps({"prompt": "Hello", name: limit}).encode()
        return parse_generation_request(body, None, backend, TOKENIZER, config).sampling.max_tokens

    assert [parse_limit(limit) for limit in (1000, 4096, 8191, 8192, 10**6, None)] == [1000, 4096, *[8191] * 4]
    assert [parse_limit(limit, max_output_tokens=2000) for limit in (1999, 4096, None)] == [1999, 2000, 2000]
    assert parse_limit(None, max_output_tokens=9000) == 8191

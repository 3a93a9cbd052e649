"""Turns the body of a generation request into prompt tokens and sampling parameters."""

from typing import Literal

import msgspec

from stagewire.api.errors import ApiError, InvalidRequestError
from stagewire.api.fields import ChatMessage, RequestFields, StreamOptions
from stagewire.config import Config
from stagewire.model.interface import ModelBackend, SamplingParams, Tokenizer

Endpoint = Literal["chat", "completions", "responses"]

_PROMPT_FIELDS: dict[Endpoint, str] = {"chat": "messages", "responses": "input", "completions": "prompt"}
_LIMIT_FIELDS = ("max_output_tokens", "max_completion_tokens", "max_tokens")  # In order of precedence.
_SLICE_CHARACTERS = 8192
_MAX_EXTRA_TOKENS_PER_SLICE = 32  # Special tokens, and the pieces of a word that the slice boundary splits.
_MAX_UNCHECKED_CHARACTERS_PER_TOKEN = 8


class Presentation(msgspec.Struct, frozen=True, omit_defaults=True):
    """Stored with the request, so that every entry node renders the same output."""

    endpoint: Endpoint
    model: str
    include_usage: bool = False
    continuous_usage: bool = False
    background: bool = False
    metadata: dict[str, str] = {}


class ParsedRequest(msgspec.Struct, frozen=True):
    prompt_ids: list[int]
    sampling: SamplingParams
    presentation: Presentation
    is_streaming: bool
    user: str
    cache_salt: str
    is_stored: bool


def parse_generation_request(
    body: bytes,
    endpoint: Endpoint | None,
    backend: ModelBackend,
    tokenizer: Tokenizer,
    config: Config,
    *,
    request_id: str = "",
    created_at: float | None = None,
) -> ParsedRequest:
    """Parse `body`, or raise `ApiError`. If `endpoint` is None, the prompt field that is present selects it."""
    fields = RequestFields(body)
    endpoint = _select_endpoint(fields, endpoint)
    check_model_id(fields.read_value("model") or backend.model_id, backend, config.model.aliases)
    fields.check_supported()
    prompt_ids = _encode_prompt(fields, endpoint, tokenizer, backend.max_context_tokens)
    max_tokens = _read_max_tokens(fields, len(prompt_ids), backend.max_context_tokens, config.model.max_output_tokens)
    options = fields.read_value("stream_options", StreamOptions())
    presentation = Presentation(
        endpoint=endpoint,
        model=backend.model_id,
        include_usage=bool(options.include_usage),
        continuous_usage=bool(options.include_usage and options.continuous_usage_stats),
        background=endpoint == "responses" and fields.read_value("background", False),
        metadata=fields.read_value("metadata", {}) if endpoint == "responses" else {},
    )
    return ParsedRequest(
        prompt_ids=prompt_ids,
        sampling=_read_sampling(fields, max_tokens),
        presentation=presentation,
        is_streaming=fields.read_value("stream", False),
        user=fields.read_value("user") or fields.read_value("safety_identifier", ""),
        cache_salt=fields.read_value("cache_salt", ""),
        is_stored=fields.read_value("store", True),
    )


def check_model_id(model_id: str, backend: ModelBackend, aliases: tuple[str, ...] = ()) -> None:
    if model_id != backend.model_id and model_id not in aliases:
        message = f"The model {model_id!r} does not exist. This cluster serves {backend.model_id!r}."
        raise ApiError(404, "model_not_found", message, parameter="model")


def _select_endpoint(fields: RequestFields, endpoint: Endpoint | None) -> Endpoint:
    present = {candidate: name for candidate, name in _PROMPT_FIELDS.items() if name in fields}
    if endpoint is None and not present:
        raise InvalidRequestError(None, "One of `messages`, `input` and `prompt` is required.", "missing_parameter")
    endpoint = endpoint or next(iter(present))
    expected = _PROMPT_FIELDS[endpoint]
    if endpoint not in present:
        raise InvalidRequestError(expected, f"`{expected}` is required.", "missing_parameter")
    for name in present.values():
        if name != expected:
            raise InvalidRequestError(name, f"`{name}` cannot be combined with `{expected}`.", "unsupported_parameter")
    return endpoint


def _encode_prompt(fields: RequestFields, endpoint: Endpoint, tokenizer: Tokenizer, context_tokens: int) -> list[int]:
    name = _PROMPT_FIELDS[endpoint]
    value = fields.read_value(name)
    if endpoint == "completions":
        text = value if isinstance(value, str) else value[0]
        _check_prompt_text(name, text, tokenizer, context_tokens)
        prompt_ids = tokenizer.encode_text(text)
    else:
        messages = [ChatMessage("user", value)] if isinstance(value, str) else value
        if instructions := fields.read_value("instructions"):
            messages = [ChatMessage("system", instructions), *messages]
        turns = [_flatten_message(message) for message in messages]
        _check_prompt_text(name, " ".join(turn["content"] for turn in turns), tokenizer, context_tokens)
        try:
            prompt_ids = tokenizer.encode_chat(turns)
        except ValueError as error:
            raise InvalidRequestError(name, f"The model's chat template rejects `{name}`: {error}") from None
    if not prompt_ids:
        raise InvalidRequestError(name, f"`{name}` encodes to no tokens.", "empty_prompt")
    _check_prompt_length(name, len(prompt_ids), context_tokens)
    return prompt_ids


def _flatten_message(message: ChatMessage) -> dict[str, str]:
    content = message.content or ""
    return {
        "role": "system" if message.role == "developer" else message.role,
        "content": content if isinstance(content, str) else "\n".join(part.text for part in content),
    }


def _check_prompt_text(name: str, text: str, tokenizer: Tokenizer, context_tokens: int) -> None:
    """Refuse empty text, and refuse oversized text after tokenizing only about one context of it."""
    if not text or text.isspace():
        raise InvalidRequestError(name, f"`{name}` is empty.", "empty_prompt")
    if len(text) <= _MAX_UNCHECKED_CHARACTERS_PER_TOKEN * context_tokens:
        return
    min_token_count = 0
    for start in range(0, len(text), _SLICE_CHARACTERS):
        slice_ids = tokenizer.encode_text(text[start : start + _SLICE_CHARACTERS])
        min_token_count += max(0, len(slice_ids) - _MAX_EXTRA_TOKENS_PER_SLICE)
        _check_prompt_length(name, min_token_count, context_tokens)


def _check_prompt_length(name: str, token_count: int, context_tokens: int) -> None:
    if token_count >= context_tokens:
        message = (
            f"`{name}` has at least {token_count} tokens, but the model's context holds {context_tokens} tokens, "
            "including the output."
        )
        raise InvalidRequestError(name, message, "context_length_exceeded")


def _read_max_tokens(fields: RequestFields, prompt_tokens: int, context_tokens: int, max_output_tokens: int) -> int:
    name = next((name for name in _LIMIT_FIELDS if name in fields), None)
    if name is None:
        return min(max_output_tokens, context_tokens - prompt_tokens)
    max_tokens: int = fields.read_value(name)
    if max_tokens > max_output_tokens:
        raise InvalidRequestError(name, f"`{name}` is {max_tokens}, above this cluster's limit of {max_output_tokens}.")
    if prompt_tokens + max_tokens > context_tokens:
        message = (
            f"The prompt's {prompt_tokens} tokens plus `{name}` of {max_tokens} exceed the model's context of "
            f"{context_tokens} tokens."
        )
        raise InvalidRequestError(name, message, "context_length_exceeded")
    return max_tokens


def _read_sampling(fields: RequestFields, max_tokens: int) -> SamplingParams:
    min_tokens = fields.read_value("min_tokens", 0)
    if min_tokens > max_tokens:
        raise InvalidRequestError("min_tokens", f"`min_tokens` is {min_tokens}, above the output limit {max_tokens}.")
    stop = fields.read_value("stop", [])
    return SamplingParams(
        max_tokens=max_tokens,
        min_tokens=min_tokens,
        seed=fields.read_value("seed", 0) % 2**64,
        ignore_eos=fields.read_value("ignore_eos", False),
        temperature=fields.read_value("temperature", 0.0),
        top_p=fields.read_value("top_p", 1.0),
        stop=tuple(filter(None, [stop] if isinstance(stop, str) else stop)),
    )

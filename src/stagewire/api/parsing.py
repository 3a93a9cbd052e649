"""Turns the body of a generation request into prompt tokens and sampling parameters."""

import hashlib
from typing import Any

import msgspec

from stagewire.api.echo import EchoedRequest, apply_echo
from stagewire.api.errors import ApiError, InvalidRequestError
from stagewire.api.field_types import StreamOptions
from stagewire.api.fields import MAX_STRUCTURED_FIELD_BYTES, Endpoint, RequestFields, create_unsupported_error
from stagewire.api.json_depth import MAX_JSON_DEPTH, exceeds_depth
from stagewire.api.message_fields import read_fields
from stagewire.api.prompts import PROMPT_FIELDS, UNSUPPORTED_BY_MODEL, encode_prompt, read_prompt_text
from stagewire.api.service_tiers import TIER_NAMES, read_max_priority
from stagewire.api.tools import ToolOrigin, read_tools
from stagewire.config import Config, ModelConfig
from stagewire.model.chat import (
    GrammarCompilation,
    OutputSyntax,
    Prompt,
    SegmentCache,
    find_special_tokens,
    is_chat_tokenizer,
)
from stagewire.model.interface import ModelBackend, SamplingParams, Tokenizer
from stagewire.model.synthetic_tokenizer import SyntheticTokenizer
from stagewire.pipeline.priority import Priority

__all__ = [
    "CacheFields",
    "Endpoint",
    "ParsedRequest",
    "Presentation",
    "check_fields",
    "check_model_id",
    "decode_presentation",
    "parse_generation_request",
    "read_cache_fields",
]

_LIMIT_FIELDS = ("max_output_tokens", "max_completion_tokens", "max_tokens")  # In order of precedence.
_ECHOED_FIELDS = (
    *("tools", "tool_choice", "parallel_tool_calls", "text"),
    *("reasoning", "store", "top_logprobs", "instructions"),
)
_LOGIT_FIELDS = ("top_k", "min_p", "repetition_penalty", "frequency_penalty", "presence_penalty", "logit_bias")
_MAX_INSTRUCTION_CHARACTERS_PER_TOKEN = 16
_DEFAULT_SAMPLING = SamplingParams(max_tokens=1)


class Presentation(msgspec.Struct, frozen=True, omit_defaults=True):
    """Stored with the request, so that every entry node renders the same output."""

    endpoint: Endpoint
    model: str
    include_usage: bool = False
    continuous_usage: bool = False
    background: bool = False
    reports_tier: bool = False
    metadata: dict[str, str] = {}
    syntax: OutputSyntax | None = None  # None means that the output is only content, with no logprobs.
    echoed_fields: dict[str, object] = {}  # Of the request, for the Responses API's response object.
    tool_origins: dict[str, ToolOrigin] = {}  # As `OfferedTools.origins`.
    echoed_texts: list[str] = []  # As `EchoedRequest.texts`.
    first_echoed_label: str = ""
    is_output_hidden: bool = False  # A message with `max_tokens: 0` only fills the cache, but a pipeline samples once.

    def describe_tier(self, priority: Priority) -> dict[str, str]:
        return {"service_tier": TIER_NAMES[priority]} if self.reports_tier else {}


class CacheFields(msgspec.Struct, frozen=True):
    """The fields that select a request's cache namespace."""

    user: str
    cache_salt: str
    prompt_cache_key: str
    conversation_ids: frozenset[str]


class ParsedRequest(CacheFields, frozen=True):
    prompt_ids: list[int]
    sampling: SamplingParams
    presentation: Presentation
    is_streaming: bool
    is_stored: bool
    has_date: bool
    max_priority: Priority
    has_token_ids: bool = False  # The client has tokenized the prompt.
    compile_grammar: GrammarCompilation | None = None  # If set, its result must replace `sampling.grammar`.


def parse_generation_request(
    body: bytes,
    endpoint: Endpoint | None,
    backend: ModelBackend,
    tokenizer: Tokenizer,
    config: Config,
    *,
    request_id: str = "",
    created_at: float | None = None,
    is_compilation_deferred: bool = False,
    segment_cache: SegmentCache | None = None,
) -> ParsedRequest:
    """Parse `body`, or raise `ApiError`. If `endpoint` is None, the prompt field that is present selects it.

    The default seed derives from `request_id`, and is 0 without one. A chat template's date is that of `created_at`.
    Unless `is_compilation_deferred`, the call blocks while a schema compiles.
    """
    fields = read_fields(body, endpoint)
    endpoint = check_fields(fields, endpoint, backend, config)
    fields.check_generation()
    prompt = encode_prompt(
        fields, endpoint, tokenizer, backend.max_context_tokens, created_at, is_compilation_deferred, segment_cache
    )
    max_tokens = _read_max_tokens(fields, len(prompt.token_ids), backend.max_context_tokens, config.model)
    if endpoint == "responses":
        _check_instruction_length(fields, len(prompt.token_ids))
    sampling = _read_sampling(fields, prompt, max_tokens, tokenizer, request_id)
    _check_sampling(fields, sampling, tokenizer)
    syntax = prompt.syntax or (None if sampling.top_logprobs is None else OutputSyntax())
    echoed = apply_echo(fields, prompt, sampling, tokenizer)
    presentation, sampling = _read_presentation(fields, endpoint, backend.model_id, syntax, echoed), echoed.sampling
    if presentation.is_output_hidden:
        sampling = msgspec.structs.replace(sampling, max_tokens=1)
    elif not sampling.max_tokens:
        message = "`max_tokens` must be at least 1, unless `echo` and `logprobs` score a prompt of several tokens."
        raise InvalidRequestError("max_tokens", message)
    return ParsedRequest(
        prompt_ids=echoed.prompt_ids,
        sampling=sampling,
        presentation=presentation,
        is_streaming=fields.read_value("stream", False),
        **msgspec.structs.asdict(read_cache_fields(fields)),
        is_stored=fields.read_value("store", True),
        has_date=prompt.has_date,
        max_priority=read_max_priority(fields),
        has_token_ids=endpoint == "completions" and read_prompt_text(fields) is None,
        compile_grammar=prompt.compile_grammar,
    )


def check_fields(fields: RequestFields, endpoint: Endpoint | None, backend: ModelBackend, config: Config) -> Endpoint:
    """Check the names of the fields, and the model. Return `endpoint`, or else that of the prompt field."""
    endpoint = _select_endpoint(fields, endpoint)
    check_model_id(fields.read_value("model") or backend.model_id, backend, config.model.aliases)
    fields.check_supported()
    return endpoint


def read_user(fields: RequestFields) -> str:
    user: str = fields.read_value("user") or fields.read_value("safety_identifier", "")
    return user


def read_cache_fields(fields: RequestFields) -> CacheFields:
    return CacheFields(
        user=read_user(fields),
        cache_salt=fields.read_value("cache_salt", ""),
        prompt_cache_key=fields.read_value("prompt_cache_key", ""),
        conversation_ids=fields.read_conversation_ids(),
    )


def decode_presentation(encoded: bytes) -> Presentation:
    """Raises `ValueError`."""
    if exceeds_depth(encoded, MAX_JSON_DEPTH + 2):  # A parameter is two levels down, in `echoed_fields`.
        raise ValueError(f"a parameter is nested deeper than {MAX_JSON_DEPTH} levels")
    return msgspec.json.decode(encoded, type=Presentation)


def check_model_id(model_id: str, backend: ModelBackend, aliases: tuple[str, ...] = ()) -> None:
    if model_id != backend.model_id and model_id not in aliases:
        message = f"The model {model_id!r} does not exist. This cluster serves {backend.model_id!r}."
        raise ApiError(404, "model_not_found", message, parameter="model")


def _select_endpoint(fields: RequestFields, endpoint: Endpoint | None) -> Endpoint:
    present = {candidate: name for candidate, name in PROMPT_FIELDS.items() if name in fields}
    if endpoint is None and not present:
        raise InvalidRequestError(None, "One of `messages`, `input` and `prompt` is required.", "missing_parameter")
    endpoint = endpoint or next(iter(present))
    expected = PROMPT_FIELDS[endpoint]
    if endpoint not in present:
        raise InvalidRequestError(expected, f"`{expected}` is required.", "missing_parameter")
    for name in present.values():
        if name != expected:
            raise InvalidRequestError(name, f"`{name}` cannot be combined with `{expected}`.", "unsupported_parameter")
    return endpoint


def _read_presentation(
    fields: RequestFields, endpoint: Endpoint, model_id: str, syntax: OutputSyntax | None, echoed: EchoedRequest
) -> Presentation:
    options = fields.read_value("stream_options", StreamOptions())
    is_response = endpoint == "responses"
    if not is_response:
        fields.refuse_fields(("background",), "on this route: use /v1/responses")
    elif not fields.read_value("store", True):
        fields.refuse_fields(("background",), "with `store: false`")
    return Presentation(
        endpoint=endpoint,
        model=model_id,
        include_usage=bool(options.include_usage),
        continuous_usage=bool(options.include_usage and options.continuous_usage_stats),
        background=fields.read_value("background", False),
        reports_tier="service_tier" in fields,
        metadata=fields.read_value("metadata", {}) if is_response else {},
        syntax=syntax,
        echoed_fields=_read_echoed_fields(fields) if is_response else {},
        tool_origins=read_tools(fields).origins if is_response else {},
        echoed_texts=echoed.texts,
        first_echoed_label=echoed.first_label,
        is_output_hidden=endpoint == "messages" and not echoed.sampling.max_tokens,
    )


def _read_echoed_fields(fields: RequestFields) -> dict[str, object]:
    """Hosted tools are omitted: the model is not offered them, and they may have credentials."""
    values: dict[str, Any] = {name: fields.read_json(name) for name in _ECHOED_FIELDS if name in fields}
    if "tools" in values:
        pairs = zip(values["tools"], fields.read_value("tools"), strict=True)
        values["tools"] = [value for value, definition in pairs if not definition.is_hosted]
    return values


def _check_instruction_length(fields: RequestFields, prompt_tokens: int) -> None:
    """`instructions` is stored as text, and the context does not bound a run of whitespace."""
    limit = max(MAX_STRUCTURED_FIELD_BYTES, _MAX_INSTRUCTION_CHARACTERS_PER_TOKEN * prompt_tokens)
    if (length := len(fields.read_value("instructions", ""))) > limit:
        message = f"`instructions` has {length} characters, above the limit of {limit} for {prompt_tokens} tokens."
        raise InvalidRequestError("instructions", message)


def _read_max_tokens(fields: RequestFields, prompt_tokens: int, context_tokens: int, config: ModelConfig) -> int:
    """Clients send one large limit to every model, so it is clamped. The synthetic model refuses one above its own."""
    limit = config.get_output_limit(context_tokens)
    name = next((name for name in _LIMIT_FIELDS if name in fields), None)
    max_tokens: int = limit if name is None else fields.read_value(name)
    if config.backend == "synthetic" and limit < min(max_tokens, context_tokens):
        raise InvalidRequestError(name, f"`{name}` is {max_tokens}, above this cluster's limit of {limit}.")
    return min(max_tokens, limit, context_tokens - prompt_tokens)


def _read_sampling(
    fields: RequestFields, prompt: Prompt, max_tokens: int, tokenizer: Tokenizer, request_id: str
) -> SamplingParams:
    seed_source = "" if isinstance(tokenizer, SyntheticTokenizer) else request_id
    min_tokens = fields.read_value("min_tokens", 0)
    if min_tokens > max_tokens:
        raise InvalidRequestError("min_tokens", f"`min_tokens` is {min_tokens}, above the output limit {max_tokens}.")
    if prompt.grammar or prompt.compile_grammar:
        fields.refuse_fields(("min_tokens", "ignore_eos"), "together with tools or a JSON format")
    stop = fields.read_value("stop", [])
    stop_strings = tuple(filter(None, [stop] if isinstance(stop, str) else stop))
    temperature = fields.read_value("temperature", 0.0)
    return SamplingParams(
        max_tokens=max_tokens,
        min_tokens=min_tokens,
        seed=fields.read_value("seed", _derive_seed(seed_source) if temperature and seed_source else 0) % 2**64,
        ignore_eos=fields.read_value("ignore_eos", False),
        temperature=temperature,
        top_p=fields.read_value("top_p", 1.0),
        stop=stop_strings,
        stop_start_index=min_tokens if stop_strings else 0,
        top_k=max(0, fields.read_value("top_k", 0)),
        min_p=fields.read_value("min_p", 0.0),
        repetition_penalty=fields.read_value("repetition_penalty", 1.0),
        frequency_penalty=fields.read_value("frequency_penalty", 0.0),
        presence_penalty=fields.read_value("presence_penalty", 0.0),
        logit_bias=tuple(sorted(fields.read_value("logit_bias", {}).items())),
        top_logprobs=_read_top_logprobs(fields),
        grammar=prompt.grammar,
        stop_tokens=find_special_tokens(tokenizer, stop_strings),
        reasoning_token_ids=_get_reasoning_token_ids(prompt.syntax) if stop_strings else None,
        end_token_ids=prompt.end_token_ids,
        scaling_token_id=prompt.scaling_token_id,
    )


def _get_reasoning_token_ids(syntax: OutputSyntax | None) -> tuple[int | None, int] | None:
    if syntax is None or syntax.reasoning_end is None:
        return None
    return syntax.reasoning_start.token_id if syntax.reasoning_start else None, syntax.reasoning_end.token_id


def _derive_seed(request_id: str) -> int:
    """The seed has 48 bits, so that it survives a JSON parser that reads numbers as doubles."""
    return int.from_bytes(hashlib.sha256(request_id.encode()).digest()[:6])


def _read_top_logprobs(fields: RequestFields) -> int | None:
    """`logprobs` is a flag in chat completions and a count in text completions. The Responses API uses `include`."""
    logprobs: int = fields.read_value("logprobs", False)
    top_count: int = fields.read_value("top_logprobs", 0)
    if not isinstance(logprobs, bool):
        return max(logprobs, top_count)
    is_included = "message.output_text.logprobs" in fields.read_value("include", ())
    return top_count if logprobs or top_count or is_included else None


def _check_sampling(fields: RequestFields, sampling: SamplingParams, tokenizer: Tokenizer) -> None:
    if sampling.top_logprobs is not None and not (is_chat_tokenizer(tokenizer) and tokenizer.has_token_bytes):
        name = next(name for name in ("logprobs", "top_logprobs", "include") if name in fields)
        raise create_unsupported_error(name, UNSUPPORTED_BY_MODEL)
    if not is_chat_tokenizer(tokenizer):
        for name in _LOGIT_FIELDS:
            if getattr(sampling, name) != getattr(_DEFAULT_SAMPLING, name):
                raise create_unsupported_error(name, UNSUPPORTED_BY_MODEL)
    elif sampling.logit_bias and (token_id := sampling.logit_bias[-1][0]) >= tokenizer.vocabulary_size:
        message = f"`logit_bias` names the token {token_id}, but the model has {tokenizer.vocabulary_size} tokens."
        raise InvalidRequestError("logit_bias", message)

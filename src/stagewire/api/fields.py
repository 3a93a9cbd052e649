"""The top-level fields of a request body: typed access, and the policy for fields that are not supported."""

import difflib
import functools
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from stagewire.api.errors import InvalidRequestError

MAX_JSON_STRINGS = 65_536
MAX_FIELD_COUNT = 128
_MAX_NAME_CHARACTERS = 64
_MAX_NEUTRAL_VALUE_BYTES = 256
_MAX_DETAIL_CHARACTERS = 200


class ContentPart(msgspec.Struct):
    type: Literal["text", "input_text", "output_text"]
    text: str


class ChatMessage(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[ContentPart] | None
    type: Literal["message"] | None = None
    tool_calls: tuple[()] | None = None
    function_call: None = None
    audio: None = None


class StreamOptions(msgspec.Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None


_TokenLimit = Annotated[int, Meta(ge=1)]
_ShortString = Annotated[str, Meta(max_length=512)]
_FIELD_TYPES: dict[str, Any] = {
    "model": _ShortString,
    "prompt": str | tuple[str],
    "messages": list[ChatMessage],
    "input": str | list[ChatMessage],
    "instructions": str,
    "max_tokens": _TokenLimit,
    "max_completion_tokens": _TokenLimit,
    "max_output_tokens": _TokenLimit,
    "min_tokens": Annotated[int, Meta(ge=0)],
    "seed": int,
    "ignore_eos": bool,
    "temperature": Annotated[float, Meta(ge=0, le=2)],
    "top_p": Annotated[float, Meta(ge=0, le=1)],
    "stop": _ShortString | Annotated[list[_ShortString], Meta(max_length=16)],
    "stream": bool,
    "stream_options": StreamOptions,
    "background": bool,
    "user": _ShortString,
    "cache_salt": Annotated[str, Meta(min_length=1, max_length=512)],
    "store": bool,
    "safety_identifier": _ShortString,
    "metadata": Annotated[dict[_ShortString, _ShortString], Meta(max_length=16)],
}
_FIELD_HINTS = {
    "prompt": " Send one string.",
    "messages": " Only text messages are supported.",
    "input": " Only text messages are supported.",
}

# Parameters of OpenAI and vLLM that would change the answer, with the values, besides null, at which they do not.
_NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    **dict.fromkeys(["n", "best_of", "repetition_penalty", "length_penalty", "typical_p"], (1,)),
    **dict.fromkeys(["frequency_penalty", "presence_penalty", "top_logprobs", "min_p"], (0,)),
    **dict.fromkeys(["logprobs", "echo", "use_beam_search", "continue_final_message"], (False,)),
    **dict.fromkeys(["include_stop_str_in_output", "return_token_ids"], (False,)),
    **dict.fromkeys(["add_generation_prompt", "skip_special_tokens"], (True,)),
    **dict.fromkeys(["tools", "functions", "stop_token_ids", "bad_words", "documents", "context_management"], ([],)),
    **dict.fromkeys(["logit_bias", "chat_template_kwargs", "structured_outputs"], ({},)),
    **dict.fromkeys(["tool_choice", "function_call"], ("none", "auto")),
    **dict.fromkeys(["guided_json", "guided_regex", "guided_choice", "guided_grammar", "chat_template"], ()),
    **dict.fromkeys(["allowed_token_ids", "prompt_logprobs", "truncate_prompt_tokens", "prompt_embeds"], ()),
    **dict.fromkeys(["audio", "web_search_options", "previous_response_id", "conversation", "system"], ()),
    **dict.fromkeys(["max_new_tokens", "stop_sequences"], ()),
    "top_k": (0, -1),
    "suffix": ("",),
    "modalities": (["text"],),
    "response_format": ({"type": "text"},),
    "text": ({}, {"format": {"type": "text"}}),
    "include": ([], ["reasoning.encrypted_content"]),
    "reasoning": ({}, {"effort": "none"}),
    "reasoning_effort": ("none",),
    "verbosity": ("medium",),
    "truncation": ("disabled",),
}

_OBJECT_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
# `strict=False` accepts 6.0 and "6" for an integer.
_FIELD_DECODERS = {
    name: msgspec.json.Decoder(field_type | None, strict=False) for name, field_type in _FIELD_TYPES.items()
}
_NULL = msgspec.Raw(b"null")


class RequestFields:
    """A JSON object whose values stay undecoded until they are read. A null field counts as absent.

    Decoding only into typed values, each of which contains a string, bounds the memory that a body can expand to.
    """

    def __init__(self, body: bytes) -> None:
        if len(body) > 2 * MAX_JSON_STRINGS and body.count(b'"') - body.count(b'\\"') > 2 * MAX_JSON_STRINGS:
            raise InvalidRequestError(None, f"The body has more than {MAX_JSON_STRINGS} strings.", "invalid_json")
        try:
            values = _OBJECT_DECODER.decode(body.decode("utf-8-sig"))
        except RecursionError:
            raise InvalidRequestError(None, "The body is nested too deeply.", "invalid_json") from None
        except (UnicodeError, msgspec.DecodeError) as error:
            message = f"The body must be a JSON object in valid UTF-8: {error}."
            raise InvalidRequestError(None, message, "invalid_json") from None
        if len(values) > MAX_FIELD_COUNT:
            raise InvalidRequestError(None, f"The body has more than {MAX_FIELD_COUNT} fields.", "invalid_json")
        self._values = {name: value for name, value in values.items() if value != _NULL}

    def __contains__(self, name: str) -> bool:
        return name in self._values

    def read_value(self, name: str, default: object = None) -> Any:
        """Return the field as its type in `_FIELD_TYPES`, or `default` if it is absent."""
        if name not in self._values:
            return default
        try:
            return _FIELD_DECODERS[name].decode(self._values[name])
        except (UnicodeError, msgspec.DecodeError, RecursionError) as error:
            detail = str(error).replace("`$", f"`{name}")[:_MAX_DETAIL_CHARACTERS]
            raise InvalidRequestError(name, f"Invalid `{name}`: {detail}.{_FIELD_HINTS.get(name, '')}") from None

    def check_supported(self) -> None:
        """Refuse a parameter that would change the answer, and a misspelled one. Other unknown fields are ignored."""
        for name, value in self._values.items():
            if name in _NEUTRAL_VALUES:
                if not _is_neutral(value, _NEUTRAL_VALUES[name]):
                    allowed = " or ".join(msgspec.json.encode(item).decode() for item in (*_NEUTRAL_VALUES[name], None))
                    message = f"`{name}` is not supported. Omit it, or set it to {allowed}."
                    raise InvalidRequestError(name, message, "unsupported_parameter")
            elif name not in _FIELD_TYPES and len(name) <= _MAX_NAME_CHARACTERS and (match := _find_similar_name(name)):
                message = f"Unknown parameter `{name}`. Did you mean `{match}`?"
                raise InvalidRequestError(name, message, "unknown_parameter")


def _is_neutral(raw_value: msgspec.Raw, neutral_values: tuple[object, ...]) -> bool:
    if len(raw_value) > _MAX_NEUTRAL_VALUE_BYTES:
        return False
    try:
        value = msgspec.json.decode(raw_value)
    except (UnicodeError, msgspec.DecodeError):
        return False
    # 0 == False in Python, but `logprobs: 0` requests log probabilities.
    return any(value == item and isinstance(value, bool) == isinstance(item, bool) for item in neutral_values)


@functools.lru_cache(maxsize=1024)
def _find_similar_name(name: str) -> str | None:
    return next(iter(difflib.get_close_matches(name.strip().lower(), list(_FIELD_TYPES), n=1, cutoff=0.88)), None)

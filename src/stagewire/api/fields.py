"""The top-level fields of a request body: typed access, and the policy for fields that are not supported."""

import difflib
import functools
import re
from collections.abc import Mapping
from typing import Annotated, Any, ClassVar, Literal, get_args

import msgspec
from msgspec import Meta

from stagewire.api import field_types
from stagewire.api.conversation_ids import CONVERSATION_FIELDS, decode_conversation_ids
from stagewire.api.errors import InvalidRequestError
from stagewire.api.json_depth import MAX_JSON_DEPTH, exceeds_depth
from stagewire.api.nested_fields import find_dropped_field
from stagewire.pipeline.priority import PriorityName

Endpoint = Literal["chat", "completions", "responses", "messages"]

MAX_JSON_STRINGS = 65_536
MAX_FIELD_COUNT = 128
MAX_TOOL_COUNT = 128
MAX_STRUCTURED_FIELD_BYTES = 2**18
_MAX_NAME_CHARACTERS = 64
_MAX_NEUTRAL_VALUE_BYTES = 256
_MAX_DETAIL_CHARACTERS = 200


def create_list_type(tool_type: Any) -> Any:
    return Annotated[list[tool_type], Meta(max_length=MAX_TOOL_COUNT)]


_TokenLimit = Annotated[int, Meta(ge=1)]
_ShortString = Annotated[str, Meta(max_length=512)]
_Penalty = Annotated[float, Meta(ge=-2, le=2)]
_Probability = Annotated[float, Meta(ge=0, le=1)]
_TopCount = Annotated[int, Meta(ge=0, le=20)]
# These expand to many objects that contain no string, so their size is limited.
_STRUCTURED_FIELD_TYPES: dict[str, Any] = {
    "tools": create_list_type(field_types.ToolDefinition),
    "tool_choice": Literal["none", "auto", "required"] | field_types.ToolSelection,
    "response_format": field_types.ResponseFormat,
    "text": field_types.TextOptions,
    "chat_template_kwargs": dict[str, Any],
    "logit_bias": dict[Annotated[int, Meta(ge=0)], Annotated[float, Meta(ge=-100, le=100)]],
}
_STRUCTURED_FIELDS = frozenset([*_STRUCTURED_FIELD_TYPES, "output_config", "output_format"])
FIELD_TYPES: dict[str, Any] = {
    **_STRUCTURED_FIELD_TYPES,
    "model": _ShortString,
    "prompt": str | tuple[str],  # Or token ids, for `read_integers`.
    "messages": list[field_types.InputItem],
    "input": str | list[field_types.InputItem],
    "instructions": str,
    "max_tokens": Annotated[int, Meta(ge=0)],  # 0 only scores an echoed prompt.
    "max_completion_tokens": _TokenLimit,
    "max_output_tokens": _TokenLimit,
    "min_tokens": Annotated[int, Meta(ge=0)],
    "seed": int,
    "ignore_eos": bool,
    "echo": bool,
    "temperature": Annotated[float, Meta(ge=0, le=2)],
    "top_p": _Probability,
    "top_k": Annotated[int, Meta(ge=-1, le=2**31)],
    "min_p": _Probability,
    "repetition_penalty": Annotated[float, Meta(ge=0.01, le=100)],
    "frequency_penalty": _Penalty,
    "presence_penalty": _Penalty,
    "logprobs": bool | _TopCount,
    "top_logprobs": _TopCount,
    "include": list[field_types.Includable],
    "stop": _ShortString | Annotated[list[_ShortString], Meta(max_length=16)],
    "parallel_tool_calls": bool,
    "enable_thinking": bool,
    "reasoning_effort": _ShortString,
    "reasoning": field_types.ReasoningOptions,
    "stream": bool,
    "stream_options": field_types.StreamOptions,
    "background": bool,
    "service_tier": _ShortString,
    "priority": float | PriorityName,
    "user": _ShortString,
    "safety_identifier": _ShortString,
    "cache_salt": Annotated[str, Meta(min_length=1, max_length=512)],
    "prompt_cache_key": str,
    "store": bool,
    "metadata": Annotated[dict[_ShortString, _ShortString], Meta(max_length=16)],
}
_FIELD_HINTS = {
    "prompt": " Send one string, or one list of token ids.",
    "messages": " Only text, function calls and their results are supported.",
    "input": " Only text, function calls and their results are supported.",
    "tools": " Only /v1/responses accepts other tools than functions.",
}

# Parameters of other servers that would change the answer, with the values, besides null, at which they do not.
_NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    **dict.fromkeys(["n", "best_of", "repeat_penalty", "length_penalty", "typical_p"], (1,)),
    **dict.fromkeys(["use_beam_search", "continue_final_message"], (False,)),
    **dict.fromkeys(["include_stop_str_in_output", "return_token_ids"], (False,)),
    **dict.fromkeys(["add_generation_prompt", "skip_special_tokens", "include_reasoning"], (True,)),
    **dict.fromkeys(["functions", "stop_token_ids", "bad_words", "documents", "context_management"], ([],)),
    **dict.fromkeys(["suffix", "grammar"], ("",)),
    "function_call": ("none", "auto"),
    "structured_outputs": ({},),
    "n_predict": (-1,),
    "modalities": (["text"],),
    "verbosity": get_args(field_types.Verbosity),
    "truncation": ("disabled", "auto"),  # Either way, a prompt that exceeds the context is refused.
}
# Labels, and hints on speed or caching. `max_tool_calls` limits hosted tools, which are not offered.
_IGNORED_FIELDS = frozenset(
    [
        *("prediction", "keep_alive", "max_tool_calls", "cache_prompt", "cache_control"),
        *("prompt_cache_options", "prompt_cache_retention"),
        *("client_metadata", "request_id", *CONVERSATION_FIELDS),
    ]
)

_OBJECT_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_ITEMS_DECODER = msgspec.json.Decoder(list[dict[str, msgspec.Raw]])
_INTEGERS_DECODER = msgspec.json.Decoder(list[int | list[int]])
_JSON_DECODER = msgspec.json.Decoder()
_SCHEMA_KEY_PATTERN = re.compile(rb'"(?:tools|(?:response_|output_)?format)"|\\u00[5-7]')  # A key may have escapes.
_NULL = msgspec.Raw(b"null")


class FieldTable:
    """The top-level fields of one API. `hints` end the error message of an invalid value."""

    def __init__(
        self,
        types: Mapping[str, Any],
        neutral_values: Mapping[str, tuple[object, ...]] = {},
        ignored_names: frozenset[str] = frozenset(),
        hints: Mapping[str, str] = {},
    ) -> None:
        # `strict=False` accepts 6.0 and "6" for an integer. With `| None`, it would also decode "null" as None.
        self.decoders = {name: msgspec.json.Decoder(field_type, strict=False) for name, field_type in types.items()}
        self.neutral_values, self.ignored_names, self.hints = neutral_values, ignored_names, hints


class RequestFields:
    """A JSON object whose values stay undecoded until they are read. A null field counts as absent.

    Decoding only into typed values, each of which contains a string, bounds the memory that a body can expand to.
    """

    _table: ClassVar = FieldTable(FIELD_TYPES, _NEUTRAL_VALUES, _IGNORED_FIELDS, _FIELD_HINTS)

    def __init__(self, body: bytes) -> None:
        quote_count = body.count(b'"') if len(body) > 2 * MAX_JSON_STRINGS else 0
        if quote_count > 2 * MAX_JSON_STRINGS and quote_count - body.count(b'\\"') > 2 * MAX_JSON_STRINGS:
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
        self._checked_names: set[str] = set()

    def __contains__(self, name: str) -> bool:
        return name in self._values

    def read_value(self, name: str, default: object = None) -> Any:
        """Return the field as its type in `_table`, or `default` if it is absent. Refuse a member that it drops."""
        if name not in self._values:
            return default
        value = self._decode_value(name, self._table.decoders[name])
        if name not in self._checked_names and (path := find_dropped_field(value, self._values[name])):
            raise InvalidRequestError(name, f"`{name}{path}` is not supported.", "unsupported_parameter")
        self._checked_names.add(name)
        return value

    def read_json(self, name: str) -> object:
        """Return the field as the client sent it, if it is valid."""
        self.read_value(name)
        return self._decode_value(name, _JSON_DECODER)

    def has_string(self, name: str) -> bool:
        return b'"' in bytes(self._values[name])

    def count_integers(self, name: str) -> int:
        """Return a bound on the size of what `read_integers` would decode. It is exact for a list that is not empty."""
        return bytes(self._values[name]).count(b",") + 1

    def read_integers(self, name: str) -> list[int | list[int]]:
        return list(self._decode_value(name, _INTEGERS_DECODER))

    def read_conversation_ids(self) -> frozenset[str]:
        return decode_conversation_ids(self._values)

    def read_items(self, name: str) -> list[field_types.InputItem]:
        """Return `messages` or `input` as a list."""
        items: str | list[field_types.InputItem] = self.read_value(name)
        return [field_types.InputItem(role="user", content=items)] if isinstance(items, str) else items

    def read_history(self, name: str) -> list[field_types.IndexedItem]:
        return list(enumerate(self.read_items(name)))

    def list_deferred_tools(self) -> set[str]:
        """Return the names of the tools that the history defines where it loads them, so that its prefix stays."""
        return set()

    def check_generation(self) -> None:
        """Refuse a body whose tokens can be counted, but which cannot be answered."""

    def replace_items(self, name: str, replacements: Mapping[int, field_types.InputItem]) -> bytes:
        """Return the body with `replacements`, by index, in the list `name`. Call `read_items` first."""
        items = [replacements.get(index, item) for index, item in enumerate(self._decode_value(name, _ITEMS_DECODER))]
        return msgspec.json.encode({**self._values, name: items})

    def check_supported(self) -> None:
        """Refuse every field that is neither honoured nor known to leave the answer unchanged."""
        table = self._table
        for name, value in self._values.items():
            if neutral_values := table.neutral_values.get(name):
                if not _is_neutral(value, neutral_values):
                    allowed = " or ".join(msgspec.json.encode(item).decode() for item in (*neutral_values, None))
                    message = f"`{name}` is not supported. Omit it, or set it to {allowed}."
                    raise InvalidRequestError(name, message, "unsupported_parameter")
            elif name not in table.decoders and name not in table.ignored_names:
                name = name[:_MAX_NAME_CHARACTERS]
                hint = f"Did you mean `{match}`?" if (match := _find_similar_name(name, table)) else "Omit it."
                raise InvalidRequestError(name, f"Unknown parameter `{name}`. {hint}", "unknown_parameter")

    def refuse_fields(self, names: tuple[str, ...], reason: str) -> None:
        """Refuse the first of `names` that is set to a value other than false, zero or empty."""
        for name in names:
            if self.read_value(name):
                raise create_unsupported_error(name, reason)

    def _decode_value(self, name: str, decoder: msgspec.json.Decoder[Any]) -> Any:
        if name in _STRUCTURED_FIELDS:
            if len(self._values[name]) > MAX_STRUCTURED_FIELD_BYTES:
                raise InvalidRequestError(name, f"`{name}` is longer than {MAX_STRUCTURED_FIELD_BYTES} bytes.")
            if exceeds_depth(bytes(self._values[name]), MAX_JSON_DEPTH):
                raise InvalidRequestError(name, f"`{name}` is nested deeper than {MAX_JSON_DEPTH} levels.")
        try:
            return decoder.decode(self._values[name])
        except (UnicodeError, msgspec.DecodeError, RecursionError) as error:
            detail = str(error).replace("`$", f"`{name}")[:_MAX_DETAIL_CHARACTERS]
            raise InvalidRequestError(name, f"Invalid `{name}`: {detail}.{self._table.hints.get(name, '')}") from None


def may_have_schema(body: bytes) -> bool:
    """Return whether parsing `body` may compile a grammar, which can be slow even for a small body."""
    return _SCHEMA_KEY_PATTERN.search(body) is not None


def create_unsupported_error(name: str, reason: str) -> InvalidRequestError:
    return InvalidRequestError(name, f"`{name}` is not supported {reason}.", "unsupported_parameter")


def _is_neutral(raw_value: msgspec.Raw, neutral_values: tuple[object, ...]) -> bool:
    if len(raw_value) > _MAX_NEUTRAL_VALUE_BYTES:
        return False
    try:
        return msgspec.json.decode(raw_value) in neutral_values
    except (UnicodeError, msgspec.DecodeError):
        return False


@functools.lru_cache(maxsize=1024)
def _find_similar_name(name: str, table: FieldTable) -> str | None:
    return next(iter(difflib.get_close_matches(name.strip().lower(), list(table.decoders), n=1, cutoff=0.88)), None)

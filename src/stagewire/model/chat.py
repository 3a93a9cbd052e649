"""A conversation with tools, and the optional part of a tokenizer that turns it into a prompt."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, Protocol, TypeGuard

import msgspec

from stagewire.model.interface import Tokenizer

JsonObject = dict[str, Any]
TagFormat = Literal["parameter", "arg_key"]  # Named after the tag of a key.
InputName = Literal["messages", "tools", "response_format", "chat_template_kwargs"]


class GrammarCompilation(Protocol):
    def __call__(self, trial_cpu_time_s: float | None = None, /) -> str:
        """Block for up to seconds, and return a grammar.

        Raises `InputError`, `TrialAbortedError`, or `OSError` if the input is not the cause.
        """


class SegmentCache(Protocol):
    """The token ids of parts of earlier prompts. The bytes of a segment must determine its ids, on every node."""

    def find_segments(self, segments: Sequence[bytes]) -> list[bytes | None]:
        """Return the ids of each as packed 32-bit integers, or None. The call may block."""

    def add_segment(self, index: int, packed_ids: bytes) -> None:
        """`index` refers to the `segments` of the latest `find_segments`."""


class TrialAbortedError(Exception):
    """A compilation with a `trial_cpu_time_s` exceeded a limit. It may succeed without one."""


class InputError(ValueError):
    """The model cannot honour the input `name`."""

    def __init__(self, name: InputName, message: str) -> None:
        super().__init__(message)
        self.name = name


class ToolCall(msgspec.Struct, frozen=True):
    call_id: str
    name: str
    arguments: str  # JSON, unless the call was truncated.

    def decode_arguments(self) -> object:
        """Templates expect a JSON value. Blank text and null mean no arguments, and invalid JSON stays a string."""
        try:
            value = msgspec.json.decode(self.arguments.strip() or "null")
        except msgspec.DecodeError:
            return self.arguments
        return {} if value is None else value


class ChatMessage(msgspec.Struct, frozen=True):
    role: Literal["system", "user", "assistant", "tool"]
    content: str
    name: str = ""
    reasoning: str = ""
    tool_calls: tuple[ToolCall, ...] = ()
    tool_call_id: str = ""  # Of a tool result.

    def flatten(self) -> dict[str, str]:
        """Return the message for a chat format that has only roles and content."""
        return {"role": self.role, "content": f"{self.name}: {self.content}" if self.name else self.content}


class Tool(msgspec.Struct, frozen=True):
    name: str
    description: str
    parameters: JsonObject  # A JSON schema.
    is_strict: bool = False  # An unsupported keyword is an error. Otherwise it is ignored.


class ResponseSchema(msgspec.Struct, frozen=True):
    document: JsonObject
    is_strict: bool = False  # As for a `Tool`.


class ToolChoice(msgspec.Struct, frozen=True):
    tools: tuple[Tool, ...] = ()  # Those that the answer may call.
    is_required: bool = False
    is_parallel: bool = True


class Conversation(msgspec.Struct, frozen=True):
    messages: list[ChatMessage]  # The results of a message's calls follow it, in the order of the calls.
    tools: tuple[Tool, ...] = ()  # Those that the prompt describes.
    tool_choice: ToolChoice = ToolChoice()
    response_schema: ResponseSchema | None = None
    template_variables: JsonObject = {}
    reasoning_effort: str | None = None  # A hint, which a template may lack.
    created_at: float | None = None  # Unix seconds, for templates that print the date. None is now.
    segment_cache: SegmentCache | None = None  # A tokenizer may ignore it.


class Marker(msgspec.Struct, frozen=True, array_like=True):
    """A control token that begins or ends a section of the output."""

    token_id: int
    text: str  # As the detokenizer returns it, so empty for a special token.


class ArgumentTypes(msgspec.Struct, frozen=True, array_like=True):
    """The names of the JSON types that the arguments of one tool may have."""

    declared: dict[str, tuple[str, ...]] = {}  # By key.
    undeclared: tuple[str, ...] = ()
    # The `ValueConstraints` of the arguments that may be a string or another type, if the parser can check them.
    declared_constraints: dict[str, JsonObject] = {}
    undeclared_constraints: JsonObject | None = None

    def get_types(self, key: str | None) -> tuple[str, ...]:
        return self.undeclared if key is None else self.declared.get(key, self.undeclared)

    def get_constraints(self, key: str | None) -> JsonObject | None:
        is_declared = key is not None and key in self.declared
        return self.declared_constraints.get(key or "") if is_declared else self.undeclared_constraints


class OutputSyntax(msgspec.Struct, frozen=True, omit_defaults=True):
    """How to split one request's output into reasoning, content and tool calls.

    It is stored with the request, so a field's default must give the items that it gave before that field existed.
    """

    reasoning_start: Marker | None = None  # None with a `reasoning_end` means that the prompt began the reasoning.
    reasoning_end: Marker | None = None
    call_start: Marker | None = None
    call_headers: tuple[str, ...] = ()  # If calls need no marker: each tool's usual header, or the list's openings.
    call_names: tuple[str, ...] = ()  # Any spelling of the header of one of these tools counts as well.
    is_header_required: bool = False  # The answer begins with a marker or one of `call_headers`.
    # Content may follow a call, a header may begin any line, and a call may begin in the reasoning.
    is_interleaved: bool = False
    call_end: Marker | None = None
    is_call_list: bool = False  # `call_start` begins a JSON array of calls.
    is_single_call: bool = False  # The output ends where a second call begins.
    has_json_content: bool = False  # An answer that begins with no marker and none of `call_headers` is JSON.
    other_markers: tuple[Marker, ...] = ()  # The other control tokens that have text. A header may follow one too.
    tag_format: TagFormat | None = None  # None means that a call is a JSON object.
    argument_markers: tuple[Marker, ...] = ()  # The start and the end of a key and of a value, if they are tokens.
    argument_types: dict[str, ArgumentTypes] = {}  # By the name of the tool, for a `tag_format`.
    rejects_truncated_drafts: bool = False  # Only an end of sequence makes a call in the reasoning the answer.

    def list_markers(self) -> list[Marker]:
        markers = self.reasoning_start, self.reasoning_end, self.call_start, self.call_end, *self.argument_markers
        return list(filter(None, markers))

    @property
    def has_free_text(self) -> bool:
        """Otherwise the answer ends where the model begins text after a call."""
        return not (self.is_header_required or self.has_json_content)


class Prompt(msgspec.Struct, frozen=True):
    token_ids: list[int]
    grammar: str = ""
    syntax: OutputSyntax | None = None  # None means that all of the output is content.
    has_date: bool = False  # The chat template reads `Conversation.created_at`.
    compile_grammar: GrammarCompilation | None = None  # If set, `grammar` is a digest, which its result replaces.
    end_token_ids: tuple[int, ...] = ()  # This field and the next are for `SamplingParams`.
    scaling_token_id: int | None = None

    def attach_grammar(self, grammar: str | GrammarCompilation) -> "Prompt":
        if isinstance(grammar, str):
            return msgspec.structs.replace(self, grammar=grammar, compile_grammar=None)
        return msgspec.structs.replace(self, compile_grammar=grammar)


class ChatTokenizer(Tokenizer, Protocol):
    """The tokenizer of a backend whose sampler honours every field of `SamplingParams`. Methods raise `InputError`."""

    @property
    def vocabulary_size(self) -> int: ...

    @property
    def has_token_bytes(self) -> bool:
        """Whether each token is a fixed byte string, which grammars and logprobs need."""

    def encode_conversation(self, conversation: Conversation) -> Prompt: ...

    def create_completion(self, token_ids: list[int], schema: ResponseSchema | None) -> Prompt: ...

    def encode_continuation(self, text: str) -> list[int]:
        """Unlike `encode_text`, add no token for the start or the end of a sequence."""

    def decode_ids(self, token_ids: list[int]) -> str:
        """Unlike a detokenizer, spell out the special tokens."""

    @property
    def description(self) -> Mapping[str, str]:
        """`chat_template`, and the text of `eos_token` and the other named tokens."""


def find_special_tokens(tokenizer: Tokenizer, texts: Iterable[str]) -> tuple[tuple[int, str], ...]:
    """Return the id and the text of each item of the optional `tokenizer.special_tokens` that occurs in `texts`."""
    tokens: dict[int, str] = getattr(tokenizer, "special_tokens", {})
    return tuple(sorted({item for text in texts for item in tokens.items() if item[1] in text}))


def is_chat_tokenizer(tokenizer: Tokenizer) -> TypeGuard[ChatTokenizer]:
    return hasattr(tokenizer, "encode_conversation")  # `isinstance` with a protocol costs more than parsing a request.

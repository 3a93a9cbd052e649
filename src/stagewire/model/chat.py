"""A conversation with tools, and the optional part of a tokenizer that turns it into a prompt."""

from collections.abc import Iterable
from typing import Any, Literal, Protocol, TypeGuard

import msgspec

from stagewire.model.interface import Tokenizer

JsonObject = dict[str, Any]
InputName = Literal["messages", "tools", "response_format", "chat_template_kwargs", "reasoning_effort"]


class GrammarCompilation(Protocol):
    def __call__(self, trial_cpu_time_s: float | None = None, /) -> str:
        """Block for up to seconds, and return a grammar.

        Raises `InputError`, `TrialAbortedError`, or `OSError` if the input is not the cause.
        """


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
    reasoning_effort: str | None = None
    created_at: float | None = None  # Unix seconds, for templates that print the date. None is now.


class Marker(msgspec.Struct, frozen=True, array_like=True):
    """A control token that begins or ends a section of the output."""

    token_id: int
    text: str  # As the detokenizer returns it, so empty for a special token.


class OutputSyntax(msgspec.Struct, frozen=True, omit_defaults=True):
    """How to split one request's output into reasoning, content and tool calls.

    It is stored with the request, so a field's default must give the items that it gave before that field existed.
    """

    reasoning_start: Marker | None = None  # None with a `reasoning_end` means that the prompt began the reasoning.
    reasoning_end: Marker | None = None
    call_start: Marker | None = None
    call_headers: tuple[str, ...] = ()  # The usual header of each tool, if a call needs no marker.
    call_names: tuple[str, ...] = ()  # Any spelling of the header of one of these tools counts as well.
    is_header_required: bool = False  # The answer begins with a marker or one of `call_headers`.
    # Content may follow a call, a header may begin any line, and a call may begin in the reasoning.
    is_interleaved: bool = False
    call_end: Marker | None = None
    is_call_list: bool = False  # `call_start` begins a JSON array of calls.
    is_single_call: bool = False  # The output ends where a second call begins.
    has_json_content: bool = False  # An answer that begins with no marker and none of `call_headers` is JSON.

    @property
    def has_free_text(self) -> bool:
        """Otherwise the answer ends where the model begins text after a call."""
        return not (self.is_header_required or self.has_json_content)


class Prompt(msgspec.Struct, frozen=True):
    token_ids: list[int]
    grammar: str = ""
    syntax: OutputSyntax | None = None  # None means that all of the output is content.
    has_date: bool = False  # The chat template reads `Conversation.created_at`.
    compile_grammar: GrammarCompilation | None = None  # If set, its result replaces `grammar`.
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

    def encode_completion(self, text: str, schema: ResponseSchema | None) -> Prompt: ...


def find_special_tokens(tokenizer: Tokenizer, texts: Iterable[str]) -> tuple[tuple[int, str], ...]:
    """Return the id and the text of each item of the optional `tokenizer.special_tokens` that occurs in `texts`."""
    tokens: dict[int, str] = getattr(tokenizer, "special_tokens", {})
    return tuple(sorted({item for text in texts for item in tokens.items() if item[1] in text}))


def is_chat_tokenizer(tokenizer: Tokenizer) -> TypeGuard[ChatTokenizer]:
    return hasattr(tokenizer, "encode_conversation")  # `isinstance` with a protocol costs more than parsing a request.

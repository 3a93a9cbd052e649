"""The objects in a request body. Each accepts its shape in chat completions and its shape in the Responses API."""

import base64
import re
from collections.abc import Collection
from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType, field

from stagewire.api.nested_fields import RequestObject, merge_fields
from stagewire.model.chat import JsonObject, ResponseSchema

OMITTED_MEDIA_TEXT = "[An image or a file is omitted here, because you can read only text.]"

ToolName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:/-]{1,128}\Z")]  # Nothing that JSON would escape.
_ToolType = Annotated[str, Meta(max_length=64)]
CallId = Annotated[str, Meta(max_length=512)]
# The tools of the Responses API that the server runs, or whose schemas only OpenAI's models know.
_HOSTED_TYPE_PATTERN = re.compile(
    r"(web_search|computer)\w{0,32}|file_search|code_interpreter|image_generation|mcp|tool_search|(local_)?shell"
    "|apply_patch|programmatic_tool_calling"
)
_TEXT_URL_PATTERN = re.compile(r"data:(?:text/[\w.+-]+|application/json)(?:;charset=(?i:utf-8))?;base64,")
Verbosity = Literal["low", "medium", "high"]  # A hint that no chat template has.
_SummaryLevel = Literal["auto", "concise", "detailed"]
# All but the first describe items that no response has.
Includable = Literal[
    "message.output_text.logprobs",
    "reasoning.encrypted_content",
    "file_search_call.results",
    "web_search_call.results",
    "web_search_call.action.sources",
    "message.input_image.image_url",
    "computer_call_output.output.image_url",
    "code_interpreter_call.outputs",
]


class ContentPart(RequestObject):
    ignored_fields = ("annotations", "citations", "logprobs", "parsed", "phase")
    type: Literal["text", "input_text", "output_text", "reasoning_text", "summary_text", "refusal"]
    text: str | None = None
    refusal: str | None = None

    def __post_init__(self) -> None:
        if getattr(self, name := "refusal" if self.type == "refusal" else "text") is None:
            raise ValueError(f"Object missing required field `{name}`")

    def list_unused_fields(self) -> Collection[str]:
        return ("text",) if self.type == "refusal" else ("refusal",)


class ResultPart(RequestObject):
    """The model has asked for this result, so it is told of an image. A 400 would recur in every later turn."""

    ignored_fields = ContentPart.ignored_fields
    type: Literal["text", "input_text", "output_text", "input_image", "input_file"]
    text: str | None = None
    filename: str | None = None
    file_data: str | None = None

    def __post_init__(self) -> None:
        if self.type == "input_file" and self.file_data and (match := _TEXT_URL_PATTERN.match(self.file_data)):
            text = base64.b64decode(self.file_data[match.end() :]).decode("utf-8-sig", errors="replace")
            self.text = "\n".join(filter(None, (self.filename, text)))
        elif self.is_omitted:
            self.text = OMITTED_MEDIA_TEXT
        elif self.text is None:
            raise ValueError("Object missing required field `text`")

    @property
    def is_omitted(self) -> bool:
        return self.type in ("input_image", "input_file")

    def list_unused_fields(self) -> Collection[str]:
        return "filename", "file_data"


class FunctionCall(RequestObject):
    ignored_fields = ("parsed_arguments",)
    name: str
    arguments: str


class ToolCallItem(RequestObject):
    ignored_fields = ("call_id", "response_item_id", "extra_content")  # The last one has another server's signature.
    id: CallId
    function: FunctionCall
    type: Literal["function"] | None = None


_ItemType = Literal[
    "message",
    "reasoning",
    "item_reference",
    "function_call",
    "function_call_output",
    "custom_tool_call",
    "custom_tool_call_output",
]


class InputItem(RequestObject):
    # Clients send back whole output items. These fields describe an item, and are no input to any model.
    ignored_fields = (
        "status",
        "phase",
        "annotations",
        "encrypted_content",
        "parsed",
        "parsed_arguments",
        "caller",
        "async",
    )
    type: _ItemType | None = None
    id: str | None = None
    role: Literal["system", "developer", "user", "assistant", "tool", "function"] | None = None
    content: str | list[ContentPart] | UnsetType | None = UNSET
    name: str | None = None
    refusal: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[ToolCallItem] | None = None
    function_call: FunctionCall | None = None
    tool_call_id: CallId | None = None
    call_id: CallId | None = None
    arguments: str | None = None
    output: str | list[ResultPart] | None = None
    namespace: str | None = None
    input: str | None = None  # Of a custom tool's call.
    summary: list[ContentPart] | None = None  # Of reasoning. It stands in for an absent `content`.

    def __post_init__(self) -> None:
        if self.type is None and self.role is None and self.content is UNSET and self.id is not None:
            self.type = "item_reference"
        for name in _REQUIRED_ITEM_FIELDS.get(self.role or "") or _REQUIRED_ITEM_FIELDS[self.type or "message"]:
            if getattr(self, name) is None:
                raise ValueError(f"Object missing required field `{name}`")
        has_calls = self.tool_calls or self.function_call
        is_complete = has_calls or self.refusal or self.reasoning or self.reasoning_content
        if self.role is not None and self.content is UNSET and not is_complete:
            raise ValueError("Object missing required field `content`")
        if has_calls and self.role != "assistant":
            raise ValueError("Only an assistant message can have `tool_calls` or `function_call`")

    def list_unused_fields(self) -> Collection[str]:
        return _UNUSED_ITEM_FIELDS[(self.role if self.type in (None, "message") else self.type) or ""]


IndexedItem = tuple[int, InputItem]  # With the index in the client's list that an error names.

# By role, or else by type.
_REQUIRED_ITEM_FIELDS: dict[str, tuple[str, ...]] = {
    "tool": ("tool_call_id",),
    "function": ("name",),
    "message": ("role",),
    "reasoning": (),
    "item_reference": ("id",),
    "function_call": ("call_id", "name", "arguments"),
    "function_call_output": ("call_id", "output"),
    "custom_tool_call": ("call_id", "name", "input"),
    "custom_tool_call_output": ("call_id", "output"),
}
# The fields with text for the model: by type, or for a message by role.
_TEXT_FIELDS: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(["system", "developer", "user", "tool", "function"], ("content",)),
    "assistant": ("content", "refusal", "reasoning", "reasoning_content", "tool_calls", "function_call"),
    "reasoning": ("content", "summary"),
    "item_reference": (),
    "function_call": ("arguments",),
    "custom_tool_call": ("input",),
    **dict.fromkeys(["function_call_output", "custom_tool_call_output"], ("output",)),
}
_UNUSED_ITEM_FIELDS = {kind: set().union(*_TEXT_FIELDS.values()) - {*names} for kind, names in _TEXT_FIELDS.items()}
_UNUSED_TOOL_FIELDS = {
    "function": ("format", "tools"),
    "custom": ("parameters", "tools"),
    "namespace": ("parameters", "function", "format"),
}


def check_callers(allowed_callers: list[str] | None) -> None:
    if allowed_callers and "direct" not in allowed_callers:
        raise ValueError("`allowed_callers` must include 'direct', because this server runs no code")


class FunctionDefinition(RequestObject):
    # Every tool is offered from the start, and is called synchronously and without code that reads its output.
    ignored_fields = ("defer_loading", "async", "output_schema", "eager_input_streaming")
    name: ToolName | None = None
    description: str | None = None
    parameters: JsonObject | None = None
    strict: bool | None = None


class CustomFormat(RequestObject):
    type: Literal["text", "grammar"]
    syntax: Literal["lark", "regex"] = "lark"
    definition: str | None = None


class ToolDefinition(FunctionDefinition, kw_only=True):
    type: _ToolType
    function: FunctionDefinition | None = None
    format: CustomFormat | None = None  # Of a custom tool.
    tools: "list[ToolDefinition] | None" = None  # Of a namespace.
    namespace: ToolName | None = None  # In `allowed_tools`.
    allowed_callers: list[_ToolType] | None = None

    def __post_init__(self) -> None:
        merge_fields(self, self.function)
        check_callers(None if self.is_hosted else self.allowed_callers)
        if self.is_hosted and not _HOSTED_TYPE_PATTERN.fullmatch(self.type):
            raise ValueError(f"Unknown tool type {self.type!r}")
        if self.get_function().name is None and not self.is_hosted:
            raise ValueError("Object missing required field `name`")
        if any(tool.type not in ("function", "custom") for tool in self.tools or ()):
            raise ValueError("A namespace can have only function and custom tools")

    @property
    def is_hosted(self) -> bool:
        return self.type not in ("function", "custom", "namespace")

    @property
    def is_omitted(self) -> bool:
        return self.is_hosted

    def list_unused_fields(self) -> Collection[str]:
        return _UNUSED_TOOL_FIELDS[self.type]

    def get_function(self) -> FunctionDefinition:
        return self.function or self


class AllowedTools(RequestObject):
    mode: Literal["auto", "required"] = "auto"
    tools: list[ToolDefinition] = field(default_factory=list)


class ToolSelection(AllowedTools, kw_only=True):
    type: _ToolType
    namespace: ToolName | None = None
    name: ToolName | None = None
    function: FunctionDefinition | None = None
    allowed_tools: AllowedTools | None = None

    def __post_init__(self) -> None:
        if self.function and self.name not in (None, self.function.name):
            raise ValueError("Object has two values of `name`")

    @property
    def is_omitted(self) -> bool:
        """A hosted tool is refused by its type."""
        return self.type not in ("function", "custom", "allowed_tools")

    def list_unused_fields(self) -> Collection[str]:
        if self.type != "allowed_tools":
            return "mode", "tools", "allowed_tools"
        return "name", "function", *(("mode", "tools") if self.allowed_tools else ())


class SchemaDefinition(RequestObject):
    schema: JsonObject | None = None
    name: str | None = None
    description: str | None = None
    strict: bool | None = None


class ResponseFormat(SchemaDefinition, kw_only=True):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: SchemaDefinition | None = None

    def __post_init__(self) -> None:
        merge_fields(self, self.json_schema)
        if self.type == "json_schema" and self.get_schema() is None:
            raise ValueError("Object missing required field `schema`")

    def get_schema(self) -> ResponseSchema | None:
        definition = self.json_schema or self
        if definition.schema is not None:
            return ResponseSchema(definition.schema, bool(definition.strict))
        # In chat completions, `json_schema` may have only a `name`.
        is_object = self.type == "json_object" or (self.type == "json_schema" and self.json_schema is not None)
        return ResponseSchema({"type": "object"}) if is_object else None


class TextOptions(RequestObject):
    format: ResponseFormat | None = None
    verbosity: Verbosity | None = None


class ReasoningOptions(RequestObject):
    effort: Annotated[str, Meta(max_length=64)] | None = None
    summary: _SummaryLevel | None = None  # The whole reasoning is returned instead.
    generate_summary: _SummaryLevel | None = None
    context: Literal["auto", "current_turn", "all_turns"] | None = None
    mode: Literal["standard"] | None = None


class StreamOptions(RequestObject):
    ignored_fields = ("include_obfuscation", "reasoning_summary_delivery")
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None

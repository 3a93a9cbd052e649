"""The objects in a request body. Each accepts its shape in chat completions and its shape in the Responses API."""

import re
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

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


class ContentPart(msgspec.Struct):
    type: Literal["text", "input_text", "output_text", "reasoning_text", "refusal"]
    text: str | None = None
    refusal: str | None = None

    def __post_init__(self) -> None:
        if getattr(self, name := "refusal" if self.type == "refusal" else "text") is None:
            raise ValueError(f"Object missing required field `{name}`")


class ResultPart(msgspec.Struct):
    """The model has asked for this result, so it is told of an image. A 400 would recur in every later turn."""

    type: Literal["text", "input_text", "output_text", "input_image", "input_file"]
    text: str | None = None

    def __post_init__(self) -> None:
        if self.type in ("input_image", "input_file"):
            self.text = OMITTED_MEDIA_TEXT
        elif self.text is None:
            raise ValueError("Object missing required field `text`")


class FunctionCall(msgspec.Struct):
    name: str
    arguments: str


class ToolCallItem(msgspec.Struct):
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


class InputItem(msgspec.Struct):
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
# Clients send back whole output items. The added fields describe an item, and are no input to any model.
ACCEPTED_ITEM_FIELDS = frozenset(
    [
        *InputItem.__struct_fields__,
        *("status", "phase", "annotations", "summary", "encrypted_content", "cache_control"),
        *("parsed", "parsed_arguments", "caller", "provider_specific_fields"),
    ]
)


class FunctionDefinition(msgspec.Struct):
    name: ToolName | None = None
    description: str | None = None
    parameters: JsonObject | None = None
    strict: bool | None = None


class CustomFormat(msgspec.Struct):
    type: Literal["text", "grammar"]
    syntax: Literal["lark", "regex"] = "lark"
    definition: str | None = None


class ToolDefinition(FunctionDefinition, kw_only=True):
    type: _ToolType
    function: FunctionDefinition | None = None
    format: CustomFormat | None = None  # Of a custom tool.
    tools: "list[ToolDefinition] | None" = None  # Of a namespace.
    namespace: ToolName | None = None  # In `allowed_tools`.

    def __post_init__(self) -> None:
        if self.is_hosted and not _HOSTED_TYPE_PATTERN.fullmatch(self.type):
            raise ValueError(f"Unknown tool type {self.type!r}")
        if self.get_function().name is None and not self.is_hosted:
            raise ValueError("Object missing required field `name`")
        if any(tool.type not in ("function", "custom") for tool in self.tools or ()):
            raise ValueError("A namespace can have only function and custom tools")

    @property
    def is_hosted(self) -> bool:
        return self.type not in ("function", "custom", "namespace")

    def get_function(self) -> FunctionDefinition:
        return self.function or self


class AllowedTools(msgspec.Struct):
    mode: Literal["auto", "required"] = "auto"
    tools: list[ToolDefinition] = []


class ToolSelection(AllowedTools, kw_only=True):
    type: _ToolType
    namespace: ToolName | None = None
    name: ToolName | None = None
    function: FunctionDefinition | None = None
    allowed_tools: AllowedTools | None = None


class SchemaDefinition(msgspec.Struct, forbid_unknown_fields=True):
    schema: JsonObject | None = None
    name: str | None = None
    description: str | None = None
    strict: bool | None = None


class ResponseFormat(SchemaDefinition, kw_only=True):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: SchemaDefinition | None = None

    def __post_init__(self) -> None:
        if self.type == "json_schema" and self.get_schema() is None:
            raise ValueError("Object missing required field `schema`")

    def get_schema(self) -> ResponseSchema | None:
        definition = self.json_schema or self
        if definition.schema is not None:
            return ResponseSchema(definition.schema, bool(definition.strict))
        # In chat completions, `json_schema` may have only a `name`.
        is_object = self.type == "json_object" or (self.type == "json_schema" and self.json_schema is not None)
        return ResponseSchema({"type": "object"}) if is_object else None


class TextOptions(msgspec.Struct, forbid_unknown_fields=True):
    format: ResponseFormat | None = None
    verbosity: Verbosity | None = None


class ReasoningOptions(msgspec.Struct, forbid_unknown_fields=True):
    effort: Annotated[str, Meta(max_length=64)] | None = None
    summary: _SummaryLevel | None = None  # The whole reasoning is returned instead.
    generate_summary: _SummaryLevel | None = None
    context: Literal["auto", "current_turn", "all_turns"] | None = None
    mode: Literal["standard"] | None = None


class StreamOptions(msgspec.Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None

"""The objects in a request body. Each accepts its shape in chat completions and its shape in the Responses API."""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

from stagewire.model.chat import JsonObject

ToolName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:/-]{1,128}\Z")]  # Nothing that JSON would escape.
CallId = Annotated[str, Meta(max_length=512)]


class ContentPart(msgspec.Struct):
    type: Literal["text", "input_text", "output_text", "reasoning_text"]
    text: str


class FunctionCall(msgspec.Struct):
    name: str
    arguments: str


class ToolCallItem(msgspec.Struct):
    id: CallId
    function: FunctionCall
    type: Literal["function"] | None = None


class InputItem(msgspec.Struct):
    type: Literal["message", "function_call", "function_call_output", "reasoning", "item_reference"] | None = None
    id: str | None = None
    role: Literal["system", "developer", "user", "assistant", "tool"] | None = None
    content: str | list[ContentPart] | UnsetType | None = UNSET
    name: str | None = None
    refusal: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[ToolCallItem] | None = None
    tool_call_id: CallId | None = None
    call_id: CallId | None = None
    arguments: str | None = None
    output: str | list[ContentPart] | None = None

    def __post_init__(self) -> None:
        for name in ("tool_call_id",) if self.role == "tool" else _REQUIRED_ITEM_FIELDS[self.type or "message"]:
            if getattr(self, name) is None:
                raise ValueError(f"Object missing required field `{name}`")
        if self.role is not None and self.content is UNSET and not self.tool_calls:
            raise ValueError("Object missing required field `content`")
        if self.tool_calls and self.role != "assistant":
            raise ValueError("Only an assistant message can have `tool_calls`")


_REQUIRED_ITEM_FIELDS: dict[str, tuple[str, ...]] = {
    "message": ("role",),
    "reasoning": (),
    "item_reference": ("id",),
    "function_call": ("call_id", "name", "arguments"),
    "function_call_output": ("call_id", "output"),
}
# Clients send back whole output items. The added fields describe an item, and are no input to any model.
ACCEPTED_ITEM_FIELDS = frozenset(
    [
        *InputItem.__struct_fields__,
        *("status", "phase", "annotations", "summary", "encrypted_content", "cache_control"),
        *("parsed", "parsed_arguments", "provider_specific_fields"),
    ]
)


class FunctionDefinition(msgspec.Struct):
    name: ToolName | None = None
    description: str | None = None
    parameters: JsonObject | None = None
    strict: bool | None = None


class ToolDefinition(FunctionDefinition, kw_only=True):
    type: Literal["function"]
    function: FunctionDefinition | None = None

    def __post_init__(self) -> None:
        if self.get_function().name is None:
            raise ValueError("Object missing required field `name`")

    def get_function(self) -> FunctionDefinition:
        return self.function or self


class AllowedTools(msgspec.Struct):
    mode: Literal["auto", "required"] = "auto"
    tools: list[ToolDefinition] = []


class ToolSelection(AllowedTools, kw_only=True):
    type: Literal["function", "allowed_tools"]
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

    def get_schema(self) -> JsonObject | None:
        schema = (self.json_schema or self).schema
        return {"type": "object"} if schema is None and self.type == "json_object" else schema


class TextOptions(msgspec.Struct, forbid_unknown_fields=True):
    format: ResponseFormat | None = None
    verbosity: Literal["medium"] | None = None


class ReasoningOptions(msgspec.Struct, forbid_unknown_fields=True):
    effort: Annotated[str, Meta(max_length=64)] | None = None
    summary: Literal["auto"] | None = None  # The whole reasoning is returned instead.


class StreamOptions(msgspec.Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None

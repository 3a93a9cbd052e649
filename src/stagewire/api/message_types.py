"""The objects in a request body of Anthropic's Messages API."""

import re
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from stagewire.api.field_types import CallId, ToolName
from stagewire.model.chat import JsonObject

# The tools that Anthropic's servers run, or whose schemas only its models know.
_HOSTED_TYPE_PATTERN = re.compile(r"\w+_[0-9]{8}|tool_search_tool_\w+|mcp_toolset")


class TextBlock(msgspec.Struct, tag="text"):
    text: str


class ThinkingBlock(msgspec.Struct, tag="thinking"):
    thinking: str


class RedactedThinkingBlock(msgspec.Struct, tag="redacted_thinking"):
    """Another server has encrypted its text."""


class ToolUseBlock(msgspec.Struct, tag="tool_use"):
    id: CallId
    name: str
    input: msgspec.Raw


class ToolReferenceBlock(msgspec.Struct, tag="tool_reference"):
    tool_name: ToolName


class ImageBlock(msgspec.Struct, tag="image"):
    """It is accepted only in a result, like an image in a `ResultPart`."""


class DocumentBlock(ImageBlock, tag="document"):
    pass


ResultBlock = TextBlock | ToolReferenceBlock | ImageBlock | DocumentBlock


class ToolResultBlock(msgspec.Struct, tag="tool_result"):
    tool_use_id: CallId
    content: str | list[ResultBlock] | None = None
    is_error: bool | None = None


class ChangedTool(msgspec.Struct):
    type: Literal["tool_reference"]
    name: ToolName


class ToolChangeBlock(msgspec.Struct):
    tool: ChangedTool


class ToolAdditionBlock(ToolChangeBlock, tag="tool_addition"):
    pass


class ToolRemovalBlock(ToolChangeBlock, tag="tool_removal"):
    pass


Block = (
    TextBlock
    | ThinkingBlock
    | RedactedThinkingBlock
    | ToolUseBlock
    | ToolResultBlock
    | ToolAdditionBlock
    | ToolRemovalBlock
)


class Message(msgspec.Struct):
    role: Literal["system", "user", "assistant"]
    content: str | list[Block]

    def list_blocks(self) -> list[Block]:
        return [TextBlock(self.content)] if isinstance(self.content, str) else self.content


class Tool(msgspec.Struct):
    type: Annotated[str, Meta(max_length=64)] | None = None
    name: ToolName | None = None
    description: str | None = None
    input_schema: JsonObject | None = None
    strict: bool | None = None
    defer_loading: bool | None = None

    def __post_init__(self) -> None:
        if self.is_hosted and not _HOSTED_TYPE_PATTERN.fullmatch(self.type or ""):
            raise ValueError(f"Unknown tool type {self.type!r}")
        for name in () if self.is_hosted else ("name", "input_schema"):
            if getattr(self, name) is None:
                raise ValueError(f"Object missing required field `{name}`")

    @property
    def is_hosted(self) -> bool:
        return self.type not in (None, "custom")


class ToolChoice(msgspec.Struct):
    type: Literal["auto", "any", "tool", "none"]
    name: ToolName | None = None
    disable_parallel_tool_use: bool | None = None

    def __post_init__(self) -> None:
        if self.type == "tool" and self.name is None:
            raise ValueError("Object missing required field `name`")


class Thinking(msgspec.Struct):
    """`budget_tokens` and `display` are hints: the whole reasoning is returned, within `max_tokens`."""

    type: Literal["enabled", "adaptive", "between_tools", "disabled"]


class OutputFormat(msgspec.Struct):
    type: Literal["json_schema"]
    schema: JsonObject


class OutputConfig(msgspec.Struct):
    effort: Annotated[str, Meta(max_length=64)] | None = None
    format: OutputFormat | None = None


class Metadata(msgspec.Struct):
    user_id: Annotated[str, Meta(max_length=512)] | None = None

"""The objects in a request body of Anthropic's Messages API."""

import json
import re
from collections.abc import Collection
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from stagewire.api.field_types import CallId, ToolName, check_callers
from stagewire.api.nested_fields import RequestObject
from stagewire.model.chat import JsonObject

# The tools that Anthropic's servers run, or whose schemas only its models know.
_HOSTED_TYPE_PATTERN = re.compile(r"\w+_[0-9]{8}|tool_search_tool_\w+|mcp_toolset")


class TextBlock(RequestObject, tag="text"):
    ignored_fields = ("citations", "parsed_output")
    text: str


class ThinkingBlock(RequestObject, tag="thinking"):
    ignored_fields = ("signature",)
    thinking: str


class RedactedThinkingBlock(RequestObject, tag="redacted_thinking"):
    """Another server has encrypted its text."""

    ignored_fields = ("data",)


class ToolUseBlock(RequestObject, tag="tool_use"):
    ignored_fields = ("caller", "toolset_name", "partial_json")
    id: CallId
    name: str
    input: msgspec.Raw


class ToolReferenceBlock(RequestObject, tag="tool_reference"):
    tool_name: ToolName


class ImageBlock(RequestObject, tag="image"):
    """It is accepted only in a result, like an image in a `ResultPart`."""

    @property
    def is_omitted(self) -> bool:
        return True


class DocumentSource(RequestObject):
    ignored_fields = ("media_type",)
    type: Annotated[str, Meta(max_length=64)]
    data: str | None = None
    content: str | list[TextBlock | ImageBlock] | None = None

    @property
    def is_omitted(self) -> bool:
        """A PDF file has the type `base64`, `url` or `file`."""
        return self.type not in ("text", "content")

    def list_unused_fields(self) -> Collection[str]:
        return ("content",) if self.type == "text" else ("data",)


class DocumentBlock(RequestObject, tag="document"):
    ignored_fields = ("citations",)
    source: DocumentSource
    title: str | None = None
    context: str | None = None


class SearchResultBlock(RequestObject, tag="search_result"):
    ignored_fields = ("citations",)
    content: list[TextBlock]
    title: str | None = None
    source: str | None = None


ResultBlock = TextBlock | ToolReferenceBlock | ImageBlock | DocumentBlock | SearchResultBlock


class ToolResultBlock(RequestObject, tag="tool_result"):
    ignored_fields = ("toolset_name",)
    tool_use_id: CallId
    content: str | list[ResultBlock] | None = None
    is_error: bool | None = None
    status: Literal["completed", "failed"] | None = None


class ChangedTool(RequestObject):
    type: Literal["tool_reference"]
    name: ToolName


class ToolChangeBlock(RequestObject):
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


class TurnConfig(RequestObject):
    effort: Annotated[str, Meta(max_length=64)] | None = None


class Message(RequestObject):
    role: Literal["system", "user", "assistant"]
    content: str | list[Block]
    output_config: TurnConfig | None = None  # It applies from this message on.
    clear_at: Literal["next_user_message", "never"] | None = None

    def list_unused_fields(self) -> Collection[str]:
        return () if self.role == "system" else ("clear_at",)

    def list_blocks(self) -> list[Block]:
        return [TextBlock(self.content)] if isinstance(self.content, str) else self.content


class Tool(RequestObject):
    ignored_fields = ("eager_input_streaming",)
    type: Annotated[str, Meta(max_length=64)] | None = None
    name: ToolName | None = None
    description: str | None = None
    input_schema: JsonObject | None = None
    strict: bool | None = None
    defer_loading: bool | None = None
    input_examples: list[JsonObject] | None = None
    allowed_callers: list[str] | None = None

    def __post_init__(self) -> None:
        check_callers(None if self.is_hosted else self.allowed_callers)
        if self.is_hosted and not _HOSTED_TYPE_PATTERN.fullmatch(self.type or ""):
            raise ValueError(f"Unknown tool type {self.type!r}")
        for name in () if self.is_hosted else ("name", "input_schema"):
            if getattr(self, name) is None:
                raise ValueError(f"Object missing required field `{name}`")

    @property
    def is_hosted(self) -> bool:
        return self.type not in (None, "custom")

    @property
    def is_omitted(self) -> bool:
        return self.is_hosted

    def format_description(self) -> str:
        """No chat template has a field for examples."""
        examples = [f"Example input: {json.dumps(item, ensure_ascii=False)}" for item in self.input_examples or ()]
        return "\n".join(filter(None, (self.description, *examples)))


class ToolChoice(RequestObject):
    type: Literal["auto", "any", "tool", "none"]
    name: ToolName | None = None
    disable_parallel_tool_use: bool | None = None

    def __post_init__(self) -> None:
        if self.type == "tool" and self.name is None:
            raise ValueError("Object missing required field `name`")

    def list_unused_fields(self) -> Collection[str]:
        return () if self.type == "tool" else ("name",)


class Thinking(RequestObject):
    """`budget_tokens` and `display` are hints: the whole reasoning is returned, within `max_tokens`."""

    ignored_fields = ("budget_tokens", "display", "block_binding")
    type: Literal["enabled", "adaptive", "between_tools", "disabled"]


class OutputFormat(RequestObject):
    type: Literal["json_schema"]
    schema: JsonObject


class OutputConfig(TurnConfig):
    format: OutputFormat | None = None


class Metadata(RequestObject):
    user_id: Annotated[str, Meta(max_length=512)] | None = None

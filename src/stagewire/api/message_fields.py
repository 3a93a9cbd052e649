"""Presents a body of Anthropic's Messages API as the fields of an OpenAI request, so that one parser reads both."""

import functools
import json
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, ClassVar

from stagewire.api import message_types as types
from stagewire.api.errors import ApiError, InvalidRequestError
from stagewire.api.field_types import (
    OMITTED_MEDIA_TEXT,
    IndexedItem,
    InputItem,
    ResponseFormat,
    ToolDefinition,
    ToolSelection,
)
from stagewire.api.fields import (
    FIELD_TYPES,
    Endpoint,
    FieldTable,
    RequestFields,
    create_list_type,
    create_unsupported_error,
)

_SHARED_FIELDS = (
    *("model", "max_tokens", "stream", "temperature", "top_p", "top_k", "service_tier"),
    *("seed", "min_tokens", "ignore_eos", "priority", "cache_salt", "store", "chat_template_kwargs"),
)
_BLOCK_TYPES: dict[str, tuple[type, ...]] = {
    "system": (types.TextBlock, types.ToolChangeBlock),
    "user": (types.TextBlock, types.ToolChangeBlock, types.ToolResultBlock),
    "assistant": (types.TextBlock, types.ThinkingBlock, types.RedactedThinkingBlock, types.ToolUseBlock),
}
# Claude Code sends this header as a block of `system`. Its value can change with each turn, and so would the prefix.
_BILLING_HEADER = re.compile(r"\Ax-anthropic-billing-header:.*\s*")


class MessageFields(RequestFields):
    """`in` refers to the client's fields, so that errors name those. `read_value` takes OpenAI's names."""

    _table: ClassVar = FieldTable(
        types={
            **{name: FIELD_TYPES[name] for name in _SHARED_FIELDS},
            "messages": list[types.Message],
            "system": str | list[types.TextBlock],
            "tools": create_list_type(types.Tool),
            "tool_choice": types.ToolChoice,
            "thinking": types.Thinking,
            "output_config": types.OutputConfig,
            "output_format": types.OutputFormat,
            "stop_sequences": FIELD_TYPES["stop"],
            "metadata": types.Metadata,
        },
        neutral_values={"mcp_servers": ([],)},
        # `context_management` only permits the server to shorten the prompt.
        ignored_names=frozenset(["cache_control", "context_management", "speed", "diagnostics"]),
        hints={"messages": " Only text, thinking, tool calls and their results are supported."},
    )

    def read_value(self, name: str, default: object = None) -> Any:
        convert_value = _CONVERSIONS.get(name)
        if convert_value is not None:
            return default if (value := convert_value(self)) is None else value
        return self._read_sent_value(name, default) if name in _SHARED_FIELDS else default

    def read_history(self, name: str) -> list[IndexedItem]:
        """Consecutive messages of one role are one turn, in which results precede the text."""
        items: list[IndexedItem] = []
        self._described_names: set[str] = set()
        texts: list[str] = []
        for index, message in enumerate(self._messages):
            for block in message.list_blocks():
                if not isinstance(block, _BLOCK_TYPES[message.role]):
                    reason = f"has the role {message.role!r}, so it cannot have a `{block.__struct_config__.tag}` block"
                    raise InvalidRequestError(name, f"`{name}[{index}]` {reason}.")
                if isinstance(block, types.TextBlock):
                    texts.append(block.text)
                elif isinstance(block, types.ToolChangeBlock):
                    texts.append(self._describe_change(block.tool.name, isinstance(block, types.ToolAdditionBlock)))
                elif isinstance(block, types.ToolResultBlock):
                    items.append((index, self._convert_result(block)))
                elif isinstance(block, types.ThinkingBlock):
                    items.append((index, InputItem("reasoning", content=block.thinking)))
                elif isinstance(block, types.ToolUseBlock):
                    text = bytes(block.input).decode()
                    items.append((index, InputItem("function_call", name=block.name, call_id=block.id, arguments=text)))
            is_turn_end = index + 1 == len(self._messages) or self._messages[index + 1].role != message.role
            if is_turn_end and texts:
                items.append((index, InputItem("message", role=message.role, content="\n".join(texts))))
                texts = []
        return items

    def list_deferred_tools(self) -> set[str]:
        """No tool is deferred if only a hosted search could load it, or if `tool_choice` names it."""
        if any((tool.type or "").startswith("tool_search_tool") for tool in self._read_sent_value("tools", [])):
            return set()
        return {name for name, tool in self._tools.items() if tool.defer_loading} - {self._get_tool_choice().name}

    def check_supported(self) -> None:
        """After this `error_code`, the tool runner of Anthropic's SDKs sends whole histories without `thread`."""
        if "thread" in self:
            message = "`thread` is not supported. Omit it, and send the whole history."
            details = {"error_code": "thread_unsupported_request"}
            raise ApiError(400, "unsupported_parameter", message, parameter="thread", details=details)
        super().check_supported()

    def check_generation(self) -> None:
        if self._messages and self._messages[-1].role == "assistant":
            message = "`messages` must not end with an assistant message: the model cannot continue one."
            raise InvalidRequestError("messages", message, "unsupported_parameter")

    def _read_sent_value(self, name: str, default: object = None) -> Any:
        return super().read_value(name, default)

    @functools.cached_property
    def _messages(self) -> list[types.Message]:
        messages: list[types.Message] = self._read_sent_value("messages")
        last_user_index = max((index for index, message in enumerate(messages) if message.role == "user"), default=0)
        for message in messages[:last_user_index]:
            if message.clear_at == "next_user_message":
                message.content = [item for item in message.list_blocks() if not isinstance(item, types.TextBlock)]
        return messages

    def _convert_system(self) -> str:
        system: str | list[types.TextBlock] = self._read_sent_value("system", "")
        if isinstance(system, str):
            return system
        texts = (_BILLING_HEADER.sub("", block.text) for block in system if not _BILLING_HEADER.fullmatch(block.text))
        return "\n".join(texts)

    @functools.cached_property
    def _tools(self) -> dict[str, types.Tool]:
        return {tool.name or "": tool for tool in self._read_sent_value("tools", []) if not tool.is_hosted}

    def _convert_tools(self) -> list[ToolDefinition]:
        return [
            ToolDefinition(tool.name, tool.format_description(), tool.input_schema, tool.strict, type="function")
            for tool in self._read_sent_value("tools", [])
            if not tool.is_hosted
        ]

    def _describe_change(self, name: str, is_added: bool) -> str:
        if not is_added or (tool := self._tools.get(name)) is None:
            return f"The tool {name} is not available."
        if name in self._described_names:  # A body could otherwise expand to gigabytes.
            return f"The tool {name} is available."
        self._described_names.add(name)
        definition = {"name": name, "description": tool.format_description(), "parameters": tool.input_schema}
        return f"This tool is now available: {json.dumps(definition, ensure_ascii=False)}"

    def _describe_part(self, part: types.ResultBlock) -> str:
        if isinstance(part, types.ToolReferenceBlock):
            return self._describe_change(part.tool_name, True)
        if isinstance(part, types.DocumentBlock):
            source = part.source
            text = OMITTED_MEDIA_TEXT if source.is_omitted else self._describe_content(source.data or source.content)
            return "\n".join(filter(None, (part.title, part.context, text)))
        if isinstance(part, types.SearchResultBlock):
            return "\n".join(filter(None, (part.title, part.source, self._describe_content(part.content))))
        return part.text if isinstance(part, types.TextBlock) else OMITTED_MEDIA_TEXT

    def _describe_content(self, content: str | Sequence[types.ResultBlock] | None) -> str:
        return content if isinstance(content, str) else "\n".join(map(self._describe_part, content or ()))

    def _convert_result(self, block: types.ToolResultBlock) -> InputItem:
        text = self._describe_content(block.content)
        prefix = "Error: " if block.is_error or block.status == "failed" else ""  # No chat template has such a flag.
        return InputItem("function_call_output", call_id=block.tool_use_id, output=prefix + text)

    def _get_tool_choice(self) -> types.ToolChoice:
        choice: types.ToolChoice = self._read_sent_value("tool_choice", types.ToolChoice("auto"))
        return choice

    def _convert_tool_choice(self) -> str | ToolSelection:
        if (choice := self._get_tool_choice()).type == "tool":
            return ToolSelection(type="function", name=choice.name)
        if choice.type == "none":
            return choice.type
        changes = dict.fromkeys(self.list_deferred_tools(), False) | dict(_list_tool_changes(self._messages))
        allowed = [ToolDefinition(name, type="function") for name in self._tools if changes.get(name, True)]
        return ToolSelection("required" if choice.type == "any" else "auto", allowed, type="allowed_tools")

    def _convert_effort(self) -> str:
        """Without `thinking`, programs expect the answer in the first block."""
        if self._read_sent_value("thinking", types.Thinking("disabled")).type == "disabled":
            return "none"
        configs = [self._read_sent_value("output_config"), *(message.output_config for message in self._messages)]
        return next((config.effort for config in reversed(configs) if config and config.effort), "medium")

    def _convert_format(self) -> ResponseFormat | None:
        config = self._read_sent_value("output_config", types.OutputConfig())
        if (output_format := self._read_sent_value("output_format", config.format)) is None:
            return None
        if config.format not in (None, output_format):
            raise create_unsupported_error("output_format", "beside another `output_config.format`")
        return ResponseFormat(output_format.schema, type="json_schema")


_CONVERSIONS: dict[str, Any] = {
    "instructions": MessageFields._convert_system,
    "tools": MessageFields._convert_tools,
    "tool_choice": MessageFields._convert_tool_choice,
    "parallel_tool_calls": lambda fields: not fields._get_tool_choice().disable_parallel_tool_use,
    "reasoning_effort": MessageFields._convert_effort,
    "response_format": MessageFields._convert_format,
    "stop": lambda fields: fields._read_sent_value("stop_sequences"),
    "user": lambda fields: fields._read_sent_value("metadata", types.Metadata()).user_id,
}


def read_fields(body: bytes, endpoint: Endpoint | None) -> RequestFields:
    return MessageFields(body) if endpoint == "messages" else RequestFields(body)


def _list_tool_changes(messages: Iterable[types.Message]) -> Iterator[tuple[str, bool]]:
    """Yield the name of each tool that the history loads or removes, and whether the model may call it from then on."""
    for block in (block for message in messages for block in message.list_blocks()):
        if isinstance(block, types.ToolChangeBlock):
            yield block.tool.name, isinstance(block, types.ToolAdditionBlock)
        elif isinstance(block, types.ToolResultBlock) and isinstance(block.content, list):
            yield from ((part.tool_name, True) for part in block.content if isinstance(part, types.ToolReferenceBlock))

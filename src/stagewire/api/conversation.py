"""Reads the messages, the tools and the response format of a request."""

from msgspec import UnsetType
from msgspec.structs import replace

from stagewire.api.errors import InvalidRequestError
from stagewire.api.field_types import (
    AllowedTools,
    ContentPart,
    InputItem,
    ReasoningOptions,
    TextOptions,
    ToolDefinition,
    ToolSelection,
)
from stagewire.api.fields import RequestFields
from stagewire.model.chat import ChatMessage, Conversation, JsonObject, Tool, ToolCall, ToolChoice

REFERENCE_REMEDY = "Send the item itself. The Vercel AI SDK does so with `providerOptions: {openai: {store: false}}`."
_NO_PARAMETERS = {"type": "object", "properties": {}, "additionalProperties": False}


def read_conversation(fields: RequestFields, name: str, created_at: float | None) -> Conversation:
    """`name` is the field that has the messages."""
    messages = _convert_items(fields.read_items(name))
    if instructions := fields.read_value("instructions"):
        messages.insert(0, ChatMessage("system", instructions))
    tools = tuple(map(_convert_tool, fields.read_value("tools", ())))
    if len({tool.name for tool in tools}) < len(tools):
        raise InvalidRequestError("tools", "`tools` has two functions with the same name.")
    tool_choice = _read_tool_choice(fields, tools)
    variables = fields.read_value("chat_template_kwargs", {})
    effort = fields.read_value("reasoning_effort") or fields.read_value("reasoning", ReasoningOptions()).effort
    if effort is None and "enable_thinking" in fields:
        effort = "medium" if fields.read_value("enable_thinking") else "none"
    schema = read_response_schema(fields)
    return Conversation(
        messages, tools if tool_choice.tools else (), tool_choice, schema, variables, effort, created_at
    )


def read_response_schema(fields: RequestFields) -> JsonObject | None:
    response_format = fields.read_value("response_format") or fields.read_value("text", TextOptions()).format
    return response_format.get_schema() if response_format else None


def create_reference_error(reason: str, code: str = "invalid_value") -> InvalidRequestError:
    return InvalidRequestError("input", f"{reason} {REFERENCE_REMEDY}", code)


def _convert_items(items: list[InputItem]) -> list[ChatMessage]:
    """The Responses API splits one assistant message into items: its reasoning, its content, then its calls."""
    messages: list[ChatMessage] = []
    previous_type = None
    for item in items:
        message = _convert_item(item)
        is_continuation = item.type == "function_call" or (previous_type == "reasoning" and item.role == "assistant")
        if is_continuation and messages and (previous := messages[-1]).role == "assistant":
            calls = previous.tool_calls + message.tool_calls
            messages[-1] = replace(previous, content=previous.content + message.content, tool_calls=calls)
        else:
            messages.append(message)
        previous_type = item.type
    return messages


def _convert_item(item: InputItem) -> ChatMessage:
    if item.type == "item_reference":
        raise create_reference_error("An `item_reference` is resolved only in `input` of a cluster's /v1/responses.")
    if item.type == "function_call":
        call = ToolCall(item.call_id or "", item.name or "", item.arguments or "")
        return ChatMessage("assistant", "", tool_calls=(call,))
    if item.type == "function_call_output":
        return ChatMessage("tool", _join_parts(item.output), tool_call_id=item.call_id or "")
    if item.type == "reasoning" or item.role is None:
        return ChatMessage("assistant", "", reasoning=_join_parts(item.content))
    return ChatMessage(
        "system" if item.role == "developer" else item.role,
        _join_parts(item.content) or item.refusal or "",
        item.name or "",
        item.reasoning_content or item.reasoning or "",
        tuple(ToolCall(call.id, call.function.name, call.function.arguments) for call in item.tool_calls or ()),
        item.tool_call_id or "",
    )


def _join_parts(content: str | list[ContentPart] | UnsetType | None) -> str:
    if isinstance(content, list):
        return "\n".join(part.text for part in content)
    return content if isinstance(content, str) else ""


def _convert_tool(definition: ToolDefinition) -> Tool:
    function = definition.get_function()
    tool = Tool(function.name or "", function.description or "", function.parameters or _NO_PARAMETERS)
    if tool.parameters.get("type", "object") != "object":
        raise InvalidRequestError("tools", f"In `tools`, the `parameters` of {tool.name!r} must have the type object.")
    return replace(tool, is_strict=bool(function.strict))


def _read_tool_choice(fields: RequestFields, tools: tuple[Tool, ...]) -> ToolChoice:
    selection = fields.read_value("tool_choice", "auto")
    is_parallel = fields.read_value("parallel_tool_calls", True)
    if not isinstance(selection, ToolSelection):
        choice = ToolChoice(() if selection == "none" else tools, selection == "required", is_parallel)
    elif selection.type == "function":
        choice = ToolChoice(_select_tools(tools, {(selection.function or selection).name}), True, is_parallel=False)
    else:
        allowed: AllowedTools = selection.allowed_tools or selection
        names = {definition.get_function().name for definition in allowed.tools}
        choice = ToolChoice(_select_tools(tools, names), allowed.mode == "required", is_parallel)
    if choice.is_required and not choice.tools:
        raise InvalidRequestError("tool_choice", "`tool_choice` requires a call, but allows no function of `tools`.")
    return choice


def _select_tools(tools: tuple[Tool, ...], names: set[str | None]) -> tuple[Tool, ...]:
    for name in sorted(names - {tool.name for tool in tools}, key=str):
        raise InvalidRequestError("tool_choice", f"`tool_choice` names the function {name!r}, which is not in `tools`.")
    return tuple(tool for tool in tools if tool.name in names)

"""Reads the messages, the tools and the response format of a request."""

from msgspec.structs import replace

from stagewire.api.errors import InvalidRequestError
from stagewire.api.field_types import (
    AllowedTools,
    ReasoningOptions,
    TextOptions,
    ToolDefinition,
    ToolSelection,
)
from stagewire.api.fields import RequestFields
from stagewire.api.history import normalize_history
from stagewire.model.chat import ChatMessage, Conversation, ResponseSchema, Tool, ToolChoice

_NO_PARAMETERS = {"type": "object", "properties": {}, "additionalProperties": False}


def read_conversation(fields: RequestFields, name: str, created_at: float | None) -> Conversation:
    """`name` is the field that has the messages."""
    messages = normalize_history(fields.read_items(name), name)
    reasoning = fields.read_value("reasoning", ReasoningOptions())
    if reasoning.context == "current_turn":
        start = max((index for index, message in enumerate(messages) if message.role == "user"), default=0)
        messages[:start] = [replace(message, reasoning="") for message in messages[:start]]
    if instructions := fields.read_value("instructions"):
        messages.insert(0, ChatMessage("system", instructions))
    tools = tuple(map(_convert_tool, fields.read_value("tools", ())))
    if len({tool.name for tool in tools}) < len(tools):
        raise InvalidRequestError("tools", "`tools` has two functions with the same name.")
    tool_choice = _read_tool_choice(fields, tools)
    variables = fields.read_value("chat_template_kwargs", {})
    effort = fields.read_value("reasoning_effort") or reasoning.effort
    if effort is None and "enable_thinking" in fields:
        effort = "medium" if fields.read_value("enable_thinking") else "none"
    schema = read_response_schema(fields)
    return Conversation(
        messages, tools if tool_choice.tools else (), tool_choice, schema, variables, effort, created_at
    )


def read_response_schema(fields: RequestFields) -> ResponseSchema | None:
    response_format = fields.read_value("response_format") or fields.read_value("text", TextOptions()).format
    return response_format.get_schema() if response_format else None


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

"""Reads the messages, the tools and the response format of a request."""

from msgspec.structs import replace

from stagewire.api.field_types import ReasoningOptions, TextOptions
from stagewire.api.fields import RequestFields, create_unsupported_error
from stagewire.api.history import normalize_history
from stagewire.api.tools import read_tools
from stagewire.model.chat import ChatMessage, Conversation, ResponseSchema


def read_conversation(fields: RequestFields, name: str, created_at: float | None) -> Conversation:
    """`name` is the field that has the messages."""
    messages = normalize_history(fields.read_history(name), name)
    reasoning = fields.read_value("reasoning", ReasoningOptions())
    if reasoning.context == "current_turn":
        start = max((index for index, message in enumerate(messages) if message.role == "user"), default=0)
        messages[:start] = [replace(message, reasoning="") for message in messages[:start]]
    if instructions := fields.read_value("instructions"):
        messages.insert(0, ChatMessage("system", instructions))
    tools, tool_choice, _ = read_tools(fields)
    if deferred_names := fields.list_deferred_tools():  # A template explains calls only if it has a tool.
        tools = tuple(tool for tool in tools if tool.name not in deferred_names) or tool_choice.tools
    variables = fields.read_value("chat_template_kwargs", {})
    effort = fields.read_value("reasoning_effort") or reasoning.effort
    if effort is None and "enable_thinking" in fields:
        effort = "medium" if fields.read_value("enable_thinking") else "none"
    schema = read_response_schema(fields)
    return Conversation(
        messages, tools if tool_choice.tools else (), tool_choice, schema, variables, effort, created_at
    )


def read_response_schema(fields: RequestFields) -> ResponseSchema | None:
    formats = fields.read_value("response_format"), fields.read_value("text", TextOptions()).format
    schemas: list[ResponseSchema] = [schema for item in formats if item and (schema := item.get_schema())]
    if schemas and schemas[0] != schemas[-1]:
        raise create_unsupported_error("response_format", "beside another `text.format`")
    return schemas[0] if schemas else None

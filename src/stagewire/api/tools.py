"""Converts `tools` and `tool_choice` to functions with JSON arguments, the only tools that chat templates know.

A tool of a namespace becomes `NAMESPACE.NAME`, and a custom tool becomes a function of one string. A hosted tool, which
the server would have to run, is not offered to the model.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from stagewire.api.errors import InvalidRequestError
from stagewire.api.field_types import AllowedTools, ToolDefinition, ToolSelection
from stagewire.api.fields import MAX_TOOL_COUNT, RequestFields
from stagewire.model.chat import Tool, ToolChoice

CUSTOM_INPUT_KEY = "input"

_NO_PARAMETERS = {"type": "object", "properties": {}, "additionalProperties": False}
_CUSTOM_PARAMETERS = _NO_PARAMETERS | {
    "properties": {CUSTOM_INPUT_KEY: {"type": "string"}},
    "required": [CUSTOM_INPUT_KEY],
}


class ToolOrigin(msgspec.Struct, frozen=True, omit_defaults=True):
    """The client's tool behind a function that the model calls. It is stored with the request."""

    name: str
    namespace: str | None = None
    is_custom: bool = False


class OfferedTools(NamedTuple):
    tools: tuple[Tool, ...]
    choice: ToolChoice
    origins: dict[str, ToolOrigin]  # By the name for the model, of the tools that are no plain functions.


def qualify_name(namespace: str | None, name: str | None) -> str:
    return f"{namespace}.{name}" if namespace else name or ""


def read_tools(fields: RequestFields) -> OfferedTools:
    definitions: list[ToolDefinition] = fields.read_value("tools", [])
    if "input" not in fields:
        for index, kind in ((index, item.type) for index, item in enumerate(definitions) if item.type != "function"):
            message = f"`tools[{index}]` has the type {kind!r}, which only /v1/responses accepts."
            raise InvalidRequestError("tools", message, "unsupported_parameter")
    members = list(_list_members(definitions))
    if len(members) > MAX_TOOL_COUNT:
        raise InvalidRequestError("tools", f"With its namespaces, `tools` has more than {MAX_TOOL_COUNT} tools.")
    tools = tuple(_convert_tool(definition, namespace) for definition, namespace in members)
    if len({tool.name for tool in tools}) < len(tools):
        raise InvalidRequestError("tools", "`tools` has two functions with the same name.")
    origins = {
        tool.name: ToolOrigin(
            item.get_function().name or "", namespace.name if namespace else None, item.type == "custom"
        )
        for tool, (item, namespace) in zip(tools, members, strict=True)
        if namespace or item.type == "custom"
    }
    return OfferedTools(tools, _read_tool_choice(fields, tools), origins)


def _list_members(definitions: Iterable[ToolDefinition]) -> Iterator[tuple[ToolDefinition, ToolDefinition | None]]:
    """Yield each function or custom tool, with its namespace."""
    for definition in definitions:
        if definition.type == "namespace":
            yield from ((member, definition) for member in definition.tools or ())
        elif not definition.is_hosted:
            yield definition, None


def _convert_tool(definition: ToolDefinition, namespace: ToolDefinition | None) -> Tool:
    """The description of a namespace, which may be long, begins only that of its first tool."""
    function = definition.get_function()
    name = qualify_name(namespace.name if namespace else None, function.name)
    texts = [
        namespace.description if namespace and namespace.tools and definition is namespace.tools[0] else None,
        function.description,
    ]
    parameters = function.parameters or _NO_PARAMETERS
    if definition.type == "custom":
        parameters = _CUSTOM_PARAMETERS
        texts.append(f"Pass the whole text as the string `{CUSTOM_INPUT_KEY}`.")
        if (grammar := definition.format) and grammar.definition:
            texts.append(f"It must match this {grammar.syntax} grammar:\n{grammar.definition}")
    if parameters.get("type", "object") != "object":
        raise InvalidRequestError("tools", f"In `tools`, the `parameters` of {name!r} must have the type object.")
    return Tool(name, "\n\n".join(filter(None, texts)), parameters, bool(function.strict))


def _read_tool_choice(fields: RequestFields, tools: tuple[Tool, ...]) -> ToolChoice:
    selection = fields.read_value("tool_choice", "auto")
    is_parallel = fields.read_value("parallel_tool_calls", True)
    if not isinstance(selection, ToolSelection):
        choice = ToolChoice(() if selection == "none" else tools, selection == "required", is_parallel)
    elif selection.type in ("function", "custom"):
        name = qualify_name(selection.namespace, (selection.function or selection).name)
        choice = ToolChoice(_select_tools(tools, {name}), True, is_parallel=False)
    elif selection.type == "allowed_tools":
        allowed: AllowedTools = selection.allowed_tools or selection
        names = {
            qualify_name(namespace.name if namespace else item.namespace, item.get_function().name)
            for item, namespace in _list_members(allowed.tools)
        }
        choice = ToolChoice(_select_tools(tools, names), allowed.mode == "required", is_parallel)
    else:
        message = (
            f"`tool_choice` has the type {selection.type!r}, which is no function. This server runs no hosted tool."
        )
        raise InvalidRequestError("tool_choice", message, "unsupported_parameter")
    if choice.is_required and not choice.tools:
        raise InvalidRequestError("tool_choice", "`tool_choice` requires a call, but allows no function of `tools`.")
    return choice


def _select_tools(tools: tuple[Tool, ...], names: set[str]) -> tuple[Tool, ...]:
    for name in sorted(names - {tool.name for tool in tools}):
        message = f"`tool_choice` names {name!r}, which is no function of `tools`. This server runs no hosted tool."
        raise InvalidRequestError("tool_choice", message)
    return tuple(tool for tool in tools if tool.name in names)

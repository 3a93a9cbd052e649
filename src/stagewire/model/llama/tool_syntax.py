"""The formats in which model families write tool calls, and a format for templates that have none."""

import itertools
import json
from collections.abc import Mapping, Sequence

import msgspec

from stagewire.model.call_text import format_call_header
from stagewire.model.chat import ChatMessage, JsonObject, Tool
from stagewire.model.llama.chat_template import ChatTemplate
from stagewire.model.llama.key_hints import list_open_objects, list_required_keys


class ToolSyntax(msgspec.Struct, frozen=True):
    signature: str  # What a template in this syntax writes directly before a call, ignoring spaces.
    control_tokens: tuple[str, ...]  # The first begins a call. A second one ends it.
    arguments_key: str = "arguments"
    is_list: bool = False  # The first control token begins a JSON array of calls.
    is_marker_optional: bool = False  # A line may begin directly with a call.
    call_id_length: int | None = None


QWEN = ToolSyntax("<tool_call>\n", ("<tool_call>", "</tool_call>"))
MISTRAL = ToolSyntax("[TOOL_CALLS][", ("[TOOL_CALLS]",), is_list=True, call_id_length=9)
LLAMA = ToolSyntax("<|end_header_id|>\n\n", ("<|python_tag|>",), "parameters", is_marker_optional=True)
GENERIC = ToolSyntax("", (), is_marker_optional=True)

_GENERIC_INSTRUCTIONS = """You can call these functions:
{tools}

To call a function, answer with only this JSON object, one line for each call:
{examples}
If you need no function, or have its result, answer the user directly."""
# Without it, a model that was not trained for this syntax repeats its call. See journal/tool-call-formats.md.
_GENERIC_REMINDER = "Answer the user in plain text, unless you still lack information."


def list_probe_messages(*names: str) -> list[JsonObject]:
    """Return an assistant message that calls the functions `names`, and the results."""
    call_ids = [f"{index:09}" for index in range(len(names))]
    calls = [
        {"id": call_id, "type": "function", "function": {"name": name, "arguments": {}}}
        for call_id, name in zip(call_ids, names, strict=True)
    ]
    results = ({"role": "tool", "content": "result", "tool_call_id": call_id} for call_id in call_ids)
    return [{"role": "assistant", "content": "", "tool_calls": calls}, *results]


def describe_tool(tool: Tool) -> JsonObject:
    function = {"name": tool.name, "description": tool.description, "parameters": tool.parameters}
    return {"type": "function", "function": function}


def detect_tool_syntax(template: ChatTemplate, control_token_ids: Mapping[str, int]) -> ToolSyntax:
    """Render a conversation with a call, and return the syntax in which the template wrote it."""
    messages = [{"role": "user", "content": "question"}, *list_probe_messages("probe")]
    text = template.probe_chat(messages, [describe_tool(Tool("probe", "probe-description", {"type": "object"}))])
    for syntax in (QWEN, MISTRAL, LLAMA):
        expected_text = syntax.signature + format_call_header("probe", syntax.arguments_key)
        is_match = "probe-description" in text and expected_text.replace(" ", "") in text.replace(" ", "")
        if is_match and all(token in control_token_ids for token in syntax.control_tokens):
            return syntax
    return GENERIC


def inline_tools(messages: Sequence[ChatMessage], tools: Sequence[Tool], has_system_role: bool) -> list[ChatMessage]:
    """Return the conversation in the `GENERIC` syntax, with tools, calls and results as ordinary content."""
    calls = (call for message in messages for call in message.tool_calls)
    inlined: list[ChatMessage] = []
    for is_result, group in itertools.groupby(messages, lambda message: message.role == "tool"):
        if is_result:
            results = (f"Result of {next(calls).name}: {item.content}" for item in group)
            inlined.append(ChatMessage("user", "\n".join([*results, _GENERIC_REMINDER])))
        else:
            inlined += map(_inline_calls, group)
    if not tools:
        return inlined
    descriptions = (json.dumps(describe_tool(tool)["function"], ensure_ascii=False) for tool in tools)
    examples = [_format_example("FUNCTION_NAME", ["PARAMETER"])]
    if any(any(list_open_objects(tool.parameters)) for tool in tools):  # A model would copy that key into its call.
        examples = [_format_example(tool.name, list_required_keys(tool.parameters)) for tool in tools]
    instructions = _GENERIC_INSTRUCTIONS.format(tools="\n".join(descriptions), examples="\n".join(examples))
    return add_instructions(inlined, instructions, has_system_role)


def _format_example(name: str, keys: Sequence[str]) -> str:
    members = ", ".join(f"{json.dumps(key, ensure_ascii=False)}: VALUE" for key in keys)
    return f"{format_call_header(name, GENERIC.arguments_key)}{{{members}}}}}"


def add_instructions(messages: Sequence[ChatMessage], instructions: str, has_system_role: bool) -> list[ChatMessage]:
    if has_system_role and messages[0].role != "system":
        return [ChatMessage("system", instructions), *messages]
    return [msgspec.structs.replace(messages[0], content=f"{messages[0].content}\n\n{instructions}"), *messages[1:]]


def split_parallel_calls(messages: Sequence[ChatMessage]) -> list[ChatMessage]:
    """Return the conversation with one call in each assistant message, which its result follows."""
    split: list[ChatMessage] = []
    remaining = iter(messages)
    for message in remaining:
        split.append(msgspec.structs.replace(message, tool_calls=message.tool_calls[:1]))
        for call in message.tool_calls[1:]:
            split += [next(remaining), ChatMessage("assistant", "", message.name, tool_calls=(call,))]
    return split


def _inline_calls(message: ChatMessage) -> ChatMessage:
    objects = ({"name": call.name, GENERIC.arguments_key: call.decode_arguments()} for call in message.tool_calls)
    calls = (json.dumps(item, ensure_ascii=False) for item in objects)
    return msgspec.structs.replace(message, content="\n".join(filter(None, [message.content, *calls])), tool_calls=())

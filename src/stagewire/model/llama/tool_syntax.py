"""The formats in which model families write tool calls, and a format for templates that have none."""

import itertools
import json
from collections.abc import Mapping, Sequence

import msgspec

from stagewire.model.call_tags import TAGS
from stagewire.model.call_text import format_call_header
from stagewire.model.chat import ChatMessage, JsonObject, TagFormat, Tool
from stagewire.model.llama.chat_template import ChatTemplate
from stagewire.model.llama.key_hints import list_open_objects, list_required_keys


class ToolSyntax(msgspec.Struct, frozen=True):
    signature: str  # What a template in this syntax writes for the call of `detect_tool_syntax`, without whitespace.
    control_tokens: tuple[str, ...]  # For the start of a call and its end, then as `OutputSyntax.argument_markers`.
    arguments_key: str = "arguments"
    is_list: bool = False  # The first control token begins a JSON array of calls.
    is_marker_optional: bool = False  # A line may begin directly with a call.
    list_openings: tuple[str, ...] = ()  # Each of these texts begins the array too. They begin with "<".
    call_id_length: int | None = None
    tag_format: TagFormat | None = None

    def format_header(self, name: str) -> str:
        if self.tag_format:
            return TAGS[self.tag_format].header_template.format(name)
        return format_call_header(name, self.arguments_key)


_CALL_TOKENS = ("<tool_call>", "</tool_call>")
QWEN = ToolSyntax('<tool_call>{"name":"probe","arguments":', _CALL_TOKENS)
QWEN_CODER = ToolSyntax(  # These models often omit the marker.
    "<tool_call><function=probe><parameter=key>value</parameter></function>",
    _CALL_TOKENS,
    is_marker_optional=True,
    tag_format="parameter",
)
GLM = ToolSyntax(
    "<tool_call>probe<arg_key>key</arg_key><arg_value>value</arg_value></tool_call>",
    (*_CALL_TOKENS, "<arg_key>", "</arg_key>", "<arg_value>", "</arg_value>"),
    tag_format="arg_key",
)
MISTRAL = ToolSyntax('[TOOL_CALLS][{"name":"probe","arguments":', ("[TOOL_CALLS]",), is_list=True, call_id_length=9)
LLAMA = ToolSyntax(
    '<|end_header_id|>{"name":"probe","parameters":', ("<|python_tag|>",), "parameters", is_marker_optional=True
)
# Its templates name the marker, but write no calls. Granite 3.1 spells out another marker instead.
GRANITE = ToolSyntax(
    "", ("<|tool_call|>",), is_list=True, list_openings=("<tool_call>[", "<tool_call> [", "<tool_call>\n[")
)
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
        {"id": call_id, "type": "function", "function": {"name": name, "arguments": {"key": "value"}}}
        for call_id, name in zip(call_ids, names, strict=True)
    ]
    results = ({"role": "tool", "content": "probe-result", "tool_call_id": call_id} for call_id in call_ids)
    return [{"role": "assistant", "content": "", "tool_calls": calls}, *results]


def describe_tool(tool: Tool) -> JsonObject:
    function = {"name": tool.name, "description": tool.description, "parameters": tool.parameters}
    return {"type": "function", "function": function}


def detect_tool_syntax(template: ChatTemplate, control_token_ids: Mapping[str, int]) -> ToolSyntax | None:
    """Return the syntax in which the template writes a call, or None if it has tools in an unknown one."""
    question = {"role": "user", "content": "question"}
    tools = [describe_tool(Tool("probe", "probe-description", {"type": "object", "properties": {}}))]
    text = "".join(template.probe_chat([question, *list_probe_messages("probe")], tools).split())
    if "probe-description" not in text + template.probe_chat([question], tools):
        return GENERIC
    syntaxes = [syntax for syntax in (QWEN, QWEN_CODER, GLM, MISTRAL, LLAMA) if syntax.signature in text]
    if GRANITE.control_tokens[0] in template.source:
        syntaxes.append(GRANITE)
    return next((syntax for syntax in syntaxes if control_token_ids.keys() >= set(syntax.control_tokens)), None)


def inline_call_list(message: ChatMessage) -> ChatMessage:
    """Return the message with its calls in the content, in the `GRANITE` syntax."""
    calls = f"{GRANITE.list_openings[0]}{', '.join(_format_calls(message))}]" if message.tool_calls else ""
    return msgspec.structs.replace(message, content=message.content + calls, tool_calls=())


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
    content = "\n".join(filter(None, [message.content, *_format_calls(message)]))
    return msgspec.structs.replace(message, content=content, tool_calls=())


def _format_calls(message: ChatMessage) -> list[str]:
    objects = ({"name": call.name, "arguments": call.decode_arguments()} for call in message.tool_calls)
    return [json.dumps(item, ensure_ascii=False) for item in objects]

"""Converts `messages` or `input` to its normal form: one message for each turn, and results in the order of the calls.

Most templates print no ids, so only its position tells the model which call a result belongs to.
"""

import itertools
from collections.abc import Iterator

import msgspec
from msgspec import UnsetType

from stagewire.api.errors import InvalidRequestError
from stagewire.api.field_types import ContentPart, IndexedItem, InputItem
from stagewire.api.tools import CUSTOM_INPUT_KEY, qualify_name
from stagewire.model.chat import ChatMessage, ToolCall

REFERENCE_REMEDY = "Send the item itself. The Vercel AI SDK does so with `providerOptions: {openai: {store: false}}`."
_MAX_ID_CHARACTERS = 64  # In an error message.


def create_reference_error(reason: str, code: str = "invalid_value") -> InvalidRequestError:
    return InvalidRequestError("input", f"{reason} {REFERENCE_REMEDY}", code)


def normalize_history(items: list[IndexedItem], name: str) -> list[ChatMessage]:
    """`name` is the field that has `items`. Raises `InvalidRequestError` unless each call has exactly one result."""
    messages: list[ChatMessage] = []  # With a placeholder for each result that is still missing.
    open_calls: dict[str, tuple[int, int]] = {}  # By id: the index of the call's item, and that of its placeholder.
    latest_turn_index = 0  # In `messages`.

    def create_error(index: int, call_id: str, reason: str) -> InvalidRequestError:
        return InvalidRequestError(name, f"`{name}[{index}]` " + reason.format(repr(call_id[:_MAX_ID_CHARACTERS])))

    for turn in _group_turns(items):
        index, item = turn[0]
        if (result := _convert_result(item)) is not None:
            call_id = result.tool_call_id
            if call_id not in open_calls:
                raise create_error(index, call_id, "is a result for {}, but no earlier call with that id lacks one.")
            _, result_index = open_calls.pop(call_id)
            if item.role is not None and result_index < latest_turn_index:
                raise create_error(index, call_id, "must follow the message with the call {}, or its other results.")
            messages[result_index] = result
        elif (message := _merge_items([item for _, item in turn])) is not None:
            latest_turn_index = len(messages)
            messages.append(message)
            for index, call in ((index, call) for index, item in turn for call in _list_calls(item)):
                if call.call_id in open_calls:
                    raise create_error(index, call.call_id, "repeats the id {} of a call that has no result yet.")
                open_calls[call.call_id] = index, len(messages)
                messages.append(message)
    for call_id, (index, _) in open_calls.items():
        raise create_error(index, call_id, "has the call {}, but no result with that id follows it.")
    return messages


def _group_turns(items: list[IndexedItem]) -> Iterator[list[IndexedItem]]:
    """The Responses API splits an assistant's turn into items with a `type`. A chat message is a whole turn."""
    for is_assistant, group in itertools.groupby(items, lambda pair: _is_assistant_item(pair[1])):
        run = list(group)
        if is_assistant and any(item.type for _, item in run):
            yield run
        else:
            yield from ([pair] for pair in run)


def _is_assistant_item(item: InputItem) -> bool:
    return item.type in ("function_call", "custom_tool_call", "reasoning") or item.role == "assistant"


def _convert_result(item: InputItem) -> ChatMessage | None:
    if item.type in ("function_call_output", "custom_tool_call_output"):
        text = "\n".join(part.text or "" for part in item.output) if isinstance(item.output, list) else item.output
        return ChatMessage("tool", text or "", tool_call_id=item.call_id or "")
    if item.role not in ("tool", "function"):
        return None
    call_id = item.tool_call_id if item.role == "tool" else item.name
    return ChatMessage("tool", _join_parts(item.content), item.name or "", tool_call_id=call_id or "")


def _merge_items(items: list[InputItem]) -> ChatMessage | None:
    """Return None for reasoning items that have no text, such as another server's encrypted ones."""
    if items[0].type == "item_reference":
        raise create_reference_error("An `item_reference` is resolved only in `input` of a cluster's /v1/responses.")
    parts = [item for item in items if item.type in (None, "message")]
    contents = (text for item in parts for text in dict.fromkeys((_join_parts(item.content), item.refusal)))
    reasonings = (text for item in items for text in _list_reasoning_texts(item))
    role = parts[0].role if parts else "assistant"
    message = ChatMessage(
        "user" if role == "user" else "assistant" if role == "assistant" else "system",
        "\n".join(filter(None, contents)),
        next((item.name for item in parts if item.name), ""),
        "\n".join(filter(None, reasonings)),
        tuple(call for item in items for call in _list_calls(item)),
    )
    return message if parts or message.reasoning or message.tool_calls else None


def _list_reasoning_texts(item: InputItem) -> list[str | None]:
    """Some clients send one text under both of its names."""
    if item.type == "reasoning":
        return [_join_parts(item.content) or _join_parts(item.summary)]
    return list(dict.fromkeys((item.reasoning_content, item.reasoning)))


def _list_calls(item: InputItem) -> list[ToolCall]:
    if item.type in ("function_call", "custom_tool_call"):
        is_custom = item.type == "custom_tool_call"
        arguments = msgspec.json.encode({CUSTOM_INPUT_KEY: item.input}).decode() if is_custom else item.arguments
        return [ToolCall(item.call_id or "", qualify_name(item.namespace, item.name), arguments or "")]
    calls = [ToolCall(call.id, call.function.name, call.function.arguments) for call in item.tool_calls or ()]
    if function := item.function_call:  # This deprecated form has no id. Its result has the function's name.
        calls.append(ToolCall(function.name, function.name, function.arguments))
    return calls


def _join_parts(content: str | list[ContentPart] | UnsetType | None) -> str:
    if isinstance(content, list):
        return "\n".join(part.text or part.refusal or "" for part in content)
    return content if isinstance(content, str) else ""

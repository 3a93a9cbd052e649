"""Turns a conversation into the prompt, the grammar and the output syntax of one chat template."""

import functools
import hashlib

import msgspec
from tokenizers import Tokenizer

from stagewire.model.chat import (
    ChatMessage,
    Conversation,
    InputError,
    JsonObject,
    Marker,
    OutputSyntax,
    Prompt,
    ToolCall,
)
from stagewire.model.llama.chat_template import ChatTemplate
from stagewire.model.llama.control_tokens import ChatEncoder
from stagewire.model.llama.grammar import GrammarSource
from stagewire.model.llama.grammar_process import GrammarCompiler
from stagewire.model.llama.key_hints import format_key_hint
from stagewire.model.llama.schema.argument_types import find_argument_types
from stagewire.model.llama.tool_syntax import (
    GENERIC,
    GRANITE,
    add_instructions,
    describe_tool,
    detect_tool_syntax,
    inline_call_list,
    inline_tools,
    list_probe_messages,
    split_parallel_calls,
)

_REASONING_START, _REASONING_END = "<think>", "</think>"


class ChatFormat:
    def __init__(
        self, template: ChatTemplate, encoder: Tokenizer, chat_encoder: ChatEncoder, grammar_compiler: GrammarCompiler
    ) -> None:
        self._template = template
        self._chat_encoder = chat_encoder
        token_ids = chat_encoder.token_ids
        tool_syntax = detect_tool_syntax(template, token_ids)
        self._tool_syntax, self._has_unknown_syntax = tool_syntax or GENERIC, tool_syntax is None
        self._grammar_compiler = grammar_compiler

        def create_marker(token_id: int) -> Marker:
            return Marker(token_id, encoder.decode([token_id]))

        self._call_markers = [create_marker(token_ids[text]) for text in self._tool_syntax.control_tokens]
        self._visible_markers = [marker for marker in map(create_marker, token_ids.values()) if marker.text]
        self._reasoning_markers = None
        if "think>" in template.source and {_REASONING_START, _REASONING_END} <= token_ids.keys():
            self._reasoning_markers = [create_marker(token_ids[text]) for text in (_REASONING_START, _REASONING_END)]
        question = {"role": "user", "content": "question"}
        self._has_names = "probe-name" in template.probe_chat([{**question, "name": "probe-name"}])
        opening = [{"role": "system", "content": "probe-text"}, question]
        self._has_system_role = "probe-text" in template.probe_chat(opening)
        answer = {"role": "assistant", "content": "answer"}
        endings: list[list[JsonObject]] = [[], [answer], list_probe_messages("probe")]
        texts = (template.probe_chat([*opening, *ending]) for ending in endings)
        self._drops_system_message = any(text and "probe-text" not in text for text in texts)
        self._keeps_system_in_dialogue = "probe-text" in template.probe_chat([*opening, *endings[1], question])
        note = {"role": "system", "content": "probe-note"}
        texts = (template.probe_chat(chat) for chat in ([note, *opening], [*opening, *endings[1], note, question]))
        self._keeps_one_system_message = any(
            (text or self._has_system_role) and not ("probe-text" in text and "probe-note" in text) for text in texts
        )
        text = template.probe_chat([question, *list_probe_messages("probe-first", "probe-second")])
        self._writes_parallel_calls = "probe-first" in text and "probe-second" in text
        # Granite 3.0 omits a message whose role is "tool".
        is_omitted = tool_syntax is GRANITE and "probe-result" not in text
        self._result_role = "tool_response" if is_omitted else "tool"
        content = f"{_REASONING_START}probe-thought{_REASONING_END}probe-answer"
        text = template.probe_chat([question, answer | {"content": content}, question])
        self._extracts_reasoning = "probe-answer" in text and "probe-thought" not in text
        text = template.probe_chat([question, answer | {"content": "probe-answer"}, question])
        ending = text.partition("probe-answer")[2].lstrip()
        special_tokens = (item for item in encoder.get_added_tokens_decoder().items() if item[1].special)
        # The token with which the template ends an assistant's turn, which the model's files may not list.
        self._end_token_ids = tuple(token_id for token_id, token in special_tokens if ending.startswith(token.content))

    def encode_conversation(self, conversation: Conversation) -> Prompt:
        messages, tools, choice = conversation.messages, conversation.tools, conversation.tool_choice
        if self._has_unknown_syntax and (tools or any(message.tool_calls for message in messages)):
            reason = "its chat template writes tool calls in a syntax that this server does not know"
            raise InputError("tools" if tools else "messages", reason)
        schema = None if choice.is_required else conversation.response_schema
        if schema is not None and (hint := format_key_hint(schema.document, messages)):
            messages = add_instructions(messages, hint, self._has_system_role)
        if self._extracts_reasoning:
            messages = list(map(_extract_reasoning, messages))
        if self._tool_syntax is GENERIC:
            messages, tools = inline_tools(messages, tools, self._has_system_role), ()
        elif self._tool_syntax is GRANITE:
            messages = list(map(inline_call_list, messages))
        elif not self._writes_parallel_calls:
            messages = split_parallel_calls(messages)
        if self._would_drop_system_message(messages):
            messages = _merge_system_messages(messages)
        elif self._keeps_one_system_message and any(message.role == "system" for message in messages[1:]):
            texts, others = _extract_system_texts(messages)
            messages = [ChatMessage("system", "\n\n".join(texts)), *others]
        text = self._chat_encoder.render_escaped(
            functools.partial(self._template.render_chat, created_at=conversation.created_at),
            list(map(self._describe_message, messages)),
            list(map(describe_tool, tools)) or None,
            self._select_variables(conversation),
        )
        token_ids = self._chat_encoder.encode_text(text, conversation.segment_cache)
        syntax = self._select_syntax(conversation, text.rstrip())
        has_date = "strftime_now" in self._template.variable_names
        prompt = Prompt(
            token_ids, "", None if syntax == OutputSyntax() else syntax, has_date, None, self._end_token_ids
        )
        if not choice.tools and conversation.response_schema is None:
            return prompt
        return self._grammar_compiler.constrain_prompt(prompt, GrammarSource(schema, choice, syntax, self._tool_syntax))

    def _would_drop_system_message(self, messages: list[ChatMessage]) -> bool:
        roles = [message.role for message in messages]
        is_dialogue = roles[-1:] == ["user"] and "system" not in roles[1:]
        is_kept = is_dialogue and self._has_system_role and self._keeps_system_in_dialogue
        return self._drops_system_message and not is_kept

    def _describe_message(self, message: ChatMessage) -> JsonObject:
        description: JsonObject = message.flatten()
        if message.name and (self._has_names or message.role == "tool"):
            description |= {"content": message.content, "name": message.name}
        if message.reasoning:
            description["reasoning_content"] = message.reasoning
        if message.role == "tool":
            description |= {"role": self._result_role, "tool_call_id": self._convert_call_id(message.tool_call_id)}
        if message.tool_calls:
            description["tool_calls"] = [
                {
                    "id": self._convert_call_id(call.call_id),
                    "type": "function",
                    "function": {"name": call.name, "arguments": self._decode_arguments(call)},
                }
                for call in message.tool_calls
            ]
        return description

    def _decode_arguments(self, call: ToolCall) -> object:
        """A template that writes a tag for each key can write only an object."""
        value = call.decode_arguments()
        return {"arguments": value} if self._tool_syntax.tag_format and not isinstance(value, dict) else value

    def _convert_call_id(self, call_id: str) -> str:
        length = self._tool_syntax.call_id_length
        if length is None or (len(call_id) == length and call_id.isalnum()):
            return call_id
        return hashlib.sha256(call_id.encode()).hexdigest()[:length]

    def _select_variables(self, conversation: Conversation) -> JsonObject:
        effort, names = conversation.reasoning_effort, self._template.variable_names
        variables: JsonObject = {}
        if effort is not None and "reasoning_effort" in names:
            variables["reasoning_effort"] = effort
        if effort is not None and "enable_thinking" in names:
            variables["enable_thinking"] = effort != "none"
        return variables | conversation.template_variables

    def _select_syntax(self, conversation: Conversation, prompt_text: str) -> OutputSyntax:
        start, end = self._reasoning_markers or (None, None)
        if prompt_text.endswith(_REASONING_END):
            start = end = None
        elif prompt_text.endswith(_REASONING_START):
            start = None
        choice, syntax = conversation.tool_choice, self._tool_syntax
        if not (names := tuple(tool.name for tool in choice.tools)):
            return OutputSyntax(start, end)
        call_start, call_end, *_ = *self._call_markers, None, None
        headers = tuple(syntax.format_header(name) for name in names if syntax.is_marker_optional)
        headers += syntax.list_openings
        return OutputSyntax(
            start,
            end,
            call_start,
            headers,
            names,
            is_header_required=choice.is_required,
            is_interleaved=True,
            call_end=call_end,
            is_call_list=syntax.is_list,
            is_single_call=not choice.is_parallel,
            has_json_content=conversation.response_schema is not None,
            other_markers=tuple(
                marker
                for marker in self._visible_markers
                if headers and marker not in (start, end, *self._call_markers)
            ),
            rejects_truncated_drafts=end is not None,
            tag_format=syntax.tag_format,
            argument_markers=tuple(self._call_markers[2:]),
            argument_types={
                tool.name: find_argument_types(tool.parameters) for tool in choice.tools if syntax.tag_format
            },
        )


def _extract_system_texts(messages: list[ChatMessage]) -> tuple[list[str], list[ChatMessage]]:
    """Also return the other messages."""
    texts = [message.flatten()["content"] for message in messages if message.role == "system" and message.content]
    return texts, [message for message in messages if message.role != "system"]


def _merge_system_messages(messages: list[ChatMessage]) -> list[ChatMessage]:
    """Move the system text to the start of the last user message, where Mistral's models expect it."""
    texts, merged = _extract_system_texts(messages)
    index = max((index for index, message in enumerate(merged) if message.role == "user"), default=None)
    if index is None:
        raise InputError("messages", "the chat template needs a user message")
    merged[index] = msgspec.structs.replace(merged[index], content="\n\n".join([*texts, merged[index].content]))
    return merged


def _extract_reasoning(message: ChatMessage) -> ChatMessage:
    """Do what the template would do with reasoning in the content. It cannot find the markers once they are escaped."""
    if message.role != "assistant" or message.reasoning or _REASONING_END not in message.content:
        return message
    first, *_, last = message.content.split(_REASONING_END)
    reasoning = first.rpartition(_REASONING_START)[2].strip("\n")
    return msgspec.structs.replace(message, content=last.lstrip("\n"), reasoning=reasoning)

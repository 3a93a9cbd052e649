"""Encodes the prompt of a request, and checks it against the model's context."""

import contextlib
import functools
import itertools
from collections.abc import Iterator

from msgspec.structs import replace

from stagewire.api.conversation import read_conversation, read_response_schema
from stagewire.api.errors import RETRY_HEADERS, ApiError, ContextLengthError, InvalidRequestError
from stagewire.api.fields import Endpoint, RequestFields, create_unsupported_error
from stagewire.api.token_ids import read_token_ids
from stagewire.model.chat import Conversation, GrammarCompilation, InputError, Prompt, SegmentCache, is_chat_tokenizer
from stagewire.model.interface import Tokenizer
from stagewire.model.synthetic_tokenizer import SyntheticTokenizer

PROMPT_FIELDS: dict[Endpoint, str] = {
    "chat": "messages",
    "responses": "input",
    "completions": "prompt",
    "messages": "messages",
}
UNSUPPORTED_BY_MODEL = "by this model"

_CHAT_FIELDS = ("instructions", "tools", "chat_template_kwargs", "enable_thinking")
_SLICE_CHARACTERS = 8192
_MAX_EXTRA_TOKENS_PER_SLICE = 32  # Special tokens, and the pieces of a word that the slice boundary splits.
_MAX_UNCHECKED_CHARACTERS_PER_TOKEN = 8
_FIELD_SYNONYMS = {
    "messages": ("input",),
    "response_format": ("text", "output_format", "output_config"),
}


def encode_prompt(
    fields: RequestFields,
    endpoint: Endpoint,
    tokenizer: Tokenizer,
    context_tokens: int,
    created_at: float | None,
    is_compilation_deferred: bool = False,
    segment_cache: SegmentCache | None = None,
) -> Prompt:
    """The result has a `compile_grammar` only if `is_compilation_deferred`. Both functions raise `ApiError`."""
    name = PROMPT_FIELDS[endpoint]
    with _translate_input_errors(fields, name):
        if endpoint == "completions":
            prompt = _encode_text(fields, tokenizer, context_tokens)
        else:
            conversation = replace(read_conversation(fields, name, created_at), segment_cache=segment_cache)
            _check_prompt_text(name, _join_conversation(conversation), tokenizer, context_tokens)
            prompt = _encode_conversation(conversation, tokenizer)
    if not prompt.token_ids:
        raise InvalidRequestError(name, f"`{name}` encodes to no tokens.", "empty_prompt")
    _check_prompt_length(name, len(prompt.token_ids), context_tokens)
    # The check takes milliseconds for a long prompt.
    may_exceed = getattr(tokenizer, "has_excess_tokens", True)
    if may_exceed and is_chat_tokenizer(tokenizer) and (token_id := max(prompt.token_ids)) >= tokenizer.vocabulary_size:
        message = f"`{name}` encodes to the token {token_id}, but the model has {tokenizer.vocabulary_size} tokens."
        raise InvalidRequestError(name, message)
    if prompt.compile_grammar is None:
        return prompt
    compile_grammar = functools.partial(_run_compilation, prompt.compile_grammar, fields, name)
    return prompt.attach_grammar(compile_grammar if is_compilation_deferred else compile_grammar())


@contextlib.contextmanager
def _translate_input_errors(fields: RequestFields, name: str) -> Iterator[None]:
    """`name` is the field to report if the error names none."""
    try:
        yield
    except RecursionError:
        raise InvalidRequestError(None, "The body is nested too deeply.", "invalid_json") from None
    except ValueError as error:
        input_name = error.name if isinstance(error, InputError) else name
        name = next((item for item in (input_name, *_FIELD_SYNONYMS.get(input_name, ())) if item in fields), name)
        raise create_unsupported_error(name, f"{UNSUPPORTED_BY_MODEL}: {error}") from None


def _run_compilation(
    compile_grammar: GrammarCompilation, fields: RequestFields, name: str, trial_cpu_time_s: float | None = None
) -> str:
    try:
        with _translate_input_errors(fields, name):
            return compile_grammar(trial_cpu_time_s)
    except OSError as error:
        message = f"This entry node cannot run its schema compiler: {error}."
        raise ApiError(503, "schema_compiler_unavailable", message, headers=RETRY_HEADERS) from None


def _encode_text(fields: RequestFields, tokenizer: Tokenizer, context_tokens: int) -> Prompt:
    reason = "with `prompt`: use /v1/chat/completions"
    fields.refuse_fields(_CHAT_FIELDS, reason)
    for name in ("reasoning", "reasoning_effort", "tool_choice"):
        if name in fields and fields.read_value(name) not in ("none", "auto"):
            raise create_unsupported_error(name, reason)
    if (text := read_prompt_text(fields)) is None:
        token_ids = read_token_ids(fields, "prompt", tokenizer, context_tokens)
    else:
        _check_prompt_text("prompt", text, tokenizer, context_tokens)
        token_ids = tokenizer.encode_text(text)
    schema = read_response_schema(fields)
    if is_chat_tokenizer(tokenizer):
        return tokenizer.create_completion(token_ids, schema)
    if schema is not None:
        raise InputError("response_format", "it writes only plain text")
    return Prompt(token_ids)


def read_prompt_text(fields: RequestFields) -> str | None:
    """Return None if `prompt` has no string, as with token ids."""
    if not fields.has_string("prompt"):
        return None
    value: str | tuple[str] = fields.read_value("prompt")
    return value if isinstance(value, str) else value[0]


def _encode_conversation(conversation: Conversation, tokenizer: Tokenizer) -> Prompt:
    if is_chat_tokenizer(tokenizer):
        return tokenizer.encode_conversation(conversation)
    if conversation.tools:
        raise InputError("tools", "it writes only plain text")
    if conversation.response_schema is not None:
        raise InputError("response_format", "it writes only plain text")
    if conversation.template_variables not in ({}, {"enable_thinking": False}):
        raise InputError("chat_template_kwargs", "it has no chat template")
    if any(message.tool_calls or message.role == "tool" for message in conversation.messages):
        raise InputError("messages", "it reads neither tool calls nor their results")
    messages = [message.flatten() for message in conversation.messages]
    if isinstance(tokenizer, SyntheticTokenizer):
        return Prompt(tokenizer.encode_chat(messages, conversation.segment_cache))
    return Prompt(tokenizer.encode_chat(messages))


def _join_conversation(conversation: Conversation) -> str:
    """Return the client's text in the prompt. Templates omit the reasoning before the last user message."""
    texts = [text for message in conversation.messages for text in (message.name, message.content) if text]
    texts += (f"{call.name} {call.arguments}" for message in conversation.messages for call in message.tool_calls)
    last_turn = itertools.takewhile(lambda message: message.role != "user", reversed(conversation.messages))
    return " ".join([*texts, *(message.reasoning for message in last_turn if message.reasoning)])


def _check_prompt_text(name: str, text: str, tokenizer: Tokenizer, context_tokens: int) -> None:
    if not text or text.isspace():
        raise InvalidRequestError(name, f"`{name}` is empty.", "empty_prompt")
    check_text_length(name, text, tokenizer, context_tokens)


def check_text_length(name: str, text: str, tokenizer: Tokenizer, context_tokens: int) -> None:
    """Refuse oversized text after tokenizing only about one context of it."""
    if len(text) <= _MAX_UNCHECKED_CHARACTERS_PER_TOKEN * context_tokens:
        return
    min_token_count = 0
    for start in range(0, len(text), _SLICE_CHARACTERS):
        slice_ids = tokenizer.encode_text(text[start : start + _SLICE_CHARACTERS])
        min_token_count += max(0, len(slice_ids) - _MAX_EXTRA_TOKENS_PER_SLICE)
        _check_prompt_length(name, min_token_count, context_tokens)


def _check_prompt_length(name: str, token_count: int, context_tokens: int) -> None:
    if token_count >= context_tokens:
        raise ContextLengthError(name, token_count, context_tokens)

"""`echo`: the answer begins with the prompt, and with `logprobs` the model scores the prompt's tokens.

A scored request has only the prompt's first token as its prompt, and the others as forced output tokens. So their
logprobs are stored, streamed and recovered like those of any token, and no cached prefix can skip a position.
"""

from typing import NamedTuple

from msgspec.structs import replace

from stagewire.api.errors import InvalidRequestError
from stagewire.api.fields import RequestFields, create_unsupported_error
from stagewire.api.prompts import UNSUPPORTED_BY_MODEL, read_prompt_text
from stagewire.model.chat import ChatTokenizer, Prompt, is_chat_tokenizer
from stagewire.model.interface import BufferingDetokenizer, SamplingParams, Tokenizer
from stagewire.model.logprobs import label_token


class EchoedRequest(NamedTuple):
    prompt_ids: list[int]
    sampling: SamplingParams
    texts: list[str]  # Of the prompt: one for each token if it is scored, and otherwise one.
    first_label: str = ""  # Of the first token in `logprobs`, unless that is its text.


def apply_echo(fields: RequestFields, prompt: Prompt, sampling: SamplingParams, tokenizer: Tokenizer) -> EchoedRequest:
    if not fields.read_value("echo"):
        return EchoedRequest(prompt.token_ids, sampling, [])
    if "prompt" not in fields:
        raise create_unsupported_error("echo", "on this route: use /v1/completions")
    if not is_chat_tokenizer(tokenizer):
        raise create_unsupported_error("echo", UNSUPPORTED_BY_MODEL)
    if sampling.top_logprobs is None:
        text = read_prompt_text(fields) or tokenizer.decode_ids(prompt.token_ids)
        return EchoedRequest(prompt.token_ids, sampling, [text])
    if prompt.grammar or prompt.compile_grammar:
        raise InvalidRequestError("echo", "`echo` with `logprobs` cannot be combined with `response_format`.")
    first_id, *forced_ids = prompt.token_ids
    sampling = replace(
        sampling,
        forced_token_ids=tuple(forced_ids),
        max_tokens=len(forced_ids) + sampling.max_tokens,
        stop_start_index=len(forced_ids) + sampling.stop_start_index,
    )
    return EchoedRequest(
        [first_id], sampling, _decode_tokens(tokenizer, prompt.token_ids), _label_token(tokenizer, first_id)
    )


def _label_token(tokenizer: ChatTokenizer, token_id: int) -> str:
    """The text of a token with an incomplete character lacks its bytes."""
    get_token_bytes = getattr(tokenizer, "get_token_bytes", None)
    return (
        label_token(get_token_bytes(token_id))
        if get_token_bytes and "\ufffd" in tokenizer.decode_ids([token_id])
        else ""
    )


def _decode_tokens(tokenizer: ChatTokenizer, token_ids: list[int]) -> list[str]:
    detokenizer = tokenizer.create_detokenizer()
    special_tokens: dict[int, str] = getattr(tokenizer, "special_tokens", {})
    texts = [detokenizer.decode_token(token_id) or special_tokens.get(token_id, "") for token_id in token_ids]
    if isinstance(detokenizer, BufferingDetokenizer):
        texts[-1] += detokenizer.get_pending_text()
    return texts

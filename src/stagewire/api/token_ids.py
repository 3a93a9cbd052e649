"""Token ids that a client sends. They may be control tokens, as the text of a plain prompt may spell those out."""

from typing import cast

from stagewire.api.errors import ContextLengthError, InvalidRequestError
from stagewire.api.fields import RequestFields, create_unsupported_error
from stagewire.model.interface import Tokenizer


def read_token_ids(fields: RequestFields, name: str, tokenizer: Tokenizer, context_tokens: int) -> list[int]:
    """Read a list of ids, or a list of one such list. Raises `InvalidRequestError`."""
    vocabulary_size: int | None = getattr(tokenizer, "vocabulary_size", None)
    if vocabulary_size is None:
        raise create_unsupported_error(name, "as token ids by this model")
    if (count := fields.count_integers(name)) >= context_tokens:  # Millions of ids are not decoded.
        raise ContextLengthError(name, count, context_tokens)
    items = fields.read_integers(name)
    token_ids = cast(list[int], items[0] if len(items) == 1 and isinstance(items[0], list) else items)
    if not {int}.issuperset(map(type, token_ids)):
        raise InvalidRequestError(name, f"`{name}` has several prompts. Send one string, or one list of token ids.")
    if token_ids and not 0 <= min(token_ids) <= max(token_ids) < vocabulary_size:
        index = next(index for index, token_id in enumerate(token_ids) if not 0 <= token_id < vocabulary_size)
        message = (
            f"The token id at index {index} of `{name}` is not in the model's range of 0 to {vocabulary_size - 1}."
        )
        raise InvalidRequestError(name, message)
    return token_ids

"""Turns a stored request into a `RequestState`. Its token ids may belong to a model that this node does not run."""

from dataclasses import dataclass

from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import RequestRecord
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.interface import ModelBackend, Tokenizer


class _EmptyDetokenizer:
    def decode_token(self, token_id: int) -> str:
        return ""


@dataclass(frozen=True, slots=True)
class StateFactory:
    backend: ModelBackend
    tokenizer: Tokenizer

    def can_decode(self, record: RequestRecord) -> bool:
        return self.backend.shares_tokenizer(record.fingerprint)

    def check_model(self, record: RequestRecord) -> None:
        if not self.can_decode(record):
            message = f"the request's model fingerprint differs from this entry node's, {self.backend.fingerprint}"
            raise UnavailableError("model_mismatch", message)

    def create_state(self, record: RequestRecord) -> RequestState:
        """The state of a request that this node cannot decode has no text and matches no pipeline, so it stalls."""
        if self.can_decode(record):
            return RequestState(record, self.tokenizer.create_detokenizer())
        return RequestState(replace(record, fingerprint=""), _EmptyDetokenizer())

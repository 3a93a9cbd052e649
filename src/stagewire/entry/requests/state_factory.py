"""Turns a stored request into a `RequestState`. Its token ids may belong to a model that this node does not run."""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.copies import RequestCopy
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.scheduler import ServedModel


class _EmptyDetokenizer:
    def decode_token(self, token_id: int) -> str:
        return ""


@dataclass(frozen=True, slots=True)
class StateFactory:
    models: Sequence[ServedModel]

    def can_decode(self, record: RequestRecord) -> bool:
        return self._find_model(record) is not None

    def check_model(self, record: RequestRecord) -> None:
        if not self.can_decode(record):
            fingerprints = " and ".join(model.backend.fingerprint for model in self.models)
            message = f"the request's model fingerprint differs from this entry node's, {fingerprints}"
            raise UnavailableError("model_mismatch", message)

    def create_state(self, record: RequestRecord) -> RequestState:
        """The state of a request that this node cannot decode has no text and matches no pipeline, so it stalls."""
        if model := self._find_model(record):
            return RequestState(record, model.tokenizer.create_detokenizer())
        return RequestState(replace(record, fingerprint=""), _EmptyDetokenizer())

    def create_snapshot(self, record: RequestRecord, copy: RequestCopy) -> RequestState:
        state = self.create_state(record)
        if self.can_decode(record):
            state.append_tokens(copy.token_ids, copy.logprobs)
        if copy.outcome is not None:
            state.set_outcome(copy.outcome)
        return state

    def _find_model(self, record: RequestRecord) -> ServedModel | None:
        return next((model for model in self.models if model.backend.shares_tokenizer(record.fingerprint)), None)

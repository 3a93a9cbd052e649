"""Turns a stored request into a `RequestState`. Its token ids may belong to a model that this node does not run."""

from collections.abc import Sequence
from weakref import WeakValueDictionary

from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.interface import StoredRequest
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.scheduler import ServedModel


class _EmptyDetokenizer:
    def decode_token(self, token_id: int) -> str:
        return ""


class StateFactory:
    def __init__(self, models: Sequence[ServedModel]) -> None:
        self._models = models
        self._final_states: WeakValueDictionary[str, RequestState] = WeakValueDictionary()

    def can_decode(self, record: RequestRecord) -> bool:
        return self._find_model(record) is not None

    def check_model(self, record: RequestRecord) -> None:
        if not self.can_decode(record):
            fingerprints = " and ".join(model.backend.fingerprint for model in self._models)
            message = f"the request's model fingerprint differs from this entry node's, {fingerprints}"
            raise UnavailableError("model_mismatch", message)

    def create_state(self, record: RequestRecord) -> RequestState:
        """The state of a request that this node cannot decode has no text and matches no pipeline, so it stalls."""
        if model := self._find_model(record):
            return RequestState(record, model.tokenizer.create_detokenizer())
        return RequestState(replace(record, fingerprint=""), _EmptyDetokenizer(), record.compute_digest())

    def create_final_state(self, stored: StoredRequest, record: RequestRecord) -> RequestState:
        content = stored.content
        assert content.outcome is not None
        if content.outcome.status == "completed":  # An error can be reported without the text.
            self.check_model(record)
        state = self._final_states.get(stored.request_id)  # Many clients may read one long answer.
        if state is None or state.outcome != content.outcome:
            state = self._final_states[stored.request_id] = self.create_state(record)
            if self.can_decode(record):
                state.append_tokens(content.token_ids, content.logprobs)
            state.undecoded_count = len(content.token_ids) - len(state.token_ids)
            state.timeline = content.timeline
            state.set_outcome(content.outcome)
        state.recorded_on = list(stored.recorded_on)
        return state

    def _find_model(self, record: RequestRecord) -> ServedModel | None:
        return next((model for model in self._models if model.backend.shares_tokenizer(record.fingerprint)), None)

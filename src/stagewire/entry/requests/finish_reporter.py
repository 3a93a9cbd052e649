"""Reports each finished request to the event log and to subscribers, on the node that created its final outcome."""

from collections.abc import Callable

from msgspec.structs import replace

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.copies import RequestCopy
from stagewire.entry.requests.request_state import RequestState
from stagewire.transport.interface import Environment

MAX_UNDECIDED_COUNT = 10_000  # Another side of a partition may decide a request without this node ever learning of it.


class FinishReporter:
    def __init__(self, environment: Environment) -> None:
        self.subscribers: list[Callable[[RequestState], None]] = []
        self._log = environment.log
        self._random = environment.random
        self._callbacks: dict[str, dict[int, Callable[[], None]]] = {}  # By request id and outcome id.

    def register_outcome(self, request_id: str, outcome: Outcome, report: Callable[[Outcome], None]) -> Outcome:
        """Return `outcome` with an id. `report` runs once if that outcome becomes final, whichever node decides it."""
        outcome = replace(outcome, outcome_id=self._random.getrandbits(63))
        self._callbacks.setdefault(request_id, {})[outcome.outcome_id] = lambda: report(outcome)
        if len(self._callbacks) > MAX_UNDECIDED_COUNT:
            del self._callbacks[next(iter(self._callbacks))]
        return outcome

    def handle_copy(self, copy: RequestCopy) -> None:
        if copy.outcome and (report := self._callbacks.pop(copy.request_id, {}).get(copy.outcome.outcome_id)):
            report()

    def report_request(self, state: RequestState, first_token_at: float | None = None) -> None:
        """`first_token_at` is in Unix seconds, and None unless this node received the first token."""
        record, outcome = state.record, state.outcome
        assert outcome is not None
        self._log.write_event(
            "request_finished",
            request_id=record.request_id,
            key_name=record.key_name,
            status=outcome.status,
            error_code=outcome.error_code,
            prompt_tokens=len(record.prompt_ids),
            completion_tokens=len(state.token_ids),
            cached_tokens=outcome.cached_token_count,
            first_token_s=None if first_token_at is None else _get_elapsed_s(record.created_at, first_token_at),
            duration_s=_get_elapsed_s(record.created_at, outcome.finished_at),
        )
        for callback in self.subscribers:
            callback(state)


def _get_elapsed_s(started_at: float, ended_at: float) -> float:
    """The two times may come from different nodes' clocks."""
    return round(max(ended_at - started_at, 0.0), 6)

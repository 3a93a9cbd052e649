"""Reports each finished request to the event log and to subscribers, on the node whose outcome was recorded."""

from collections.abc import Callable

from stagewire.entry.requests.request_state import RequestState
from stagewire.transport.interface import Environment


class FinishReporter:
    def __init__(self, environment: Environment) -> None:
        self.subscribers: list[Callable[[RequestState], None]] = []
        self._log = environment.log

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

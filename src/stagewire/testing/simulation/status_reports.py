"""Compares everything that entry nodes report about one request. An outcome and a delete are final."""

from dataclasses import dataclass

from stagewire.entry.requests.request_state import RequestState

DELETED = "deleted"


@dataclass(frozen=True)
class Report:
    status: str
    token_count: int | None  # None for a delete, and for a stream that ended early, which may exceed the stored count.
    source: str

    def __str__(self) -> str:
        tokens = "" if self.token_count is None else f" with {self.token_count} tokens"
        return f"{self.status}{tokens} in {self.source}"

    def agrees_with(self, other: "Report") -> bool:
        counts = {self.token_count, other.token_count} - {None}
        return self.status == other.status and len(counts) <= 1


class StatusReports:
    def __init__(self) -> None:
        self.outcome: Report | None = None
        self.deletion: Report | None = None
        self.contradictions: list[str] = []

    def get_final_report(self) -> Report | None:
        """A call that starts now must agree with it. A call that started earlier may still see an earlier state."""
        return self.deletion or self.outcome

    def add_deletion(self, source: str) -> None:
        self.deletion = self.deletion or Report(DELETED, None, source)

    def add_state(self, state: RequestState, source: str, expected: Report | None) -> None:
        """`expected` is the result of `get_final_report` at the start of the call that returned `state`."""
        report = Report(state.status, len(state.texts), source)
        if expected is not None and not report.agrees_with(expected):
            self.contradictions.append(f"was {expected}, and later {report}")
        elif state.outcome is not None:
            self.add_outcome(report)

    def add_outcome(self, report: Report) -> None:
        if self.outcome is not None and not report.agrees_with(self.outcome):
            self.contradictions.append(f"was {self.outcome}, and later {report}")
        elif self.outcome is None or self.outcome.token_count is None:
            self.outcome = report

"""Each function removes one safety mechanism from the product, for the duration of one test."""

from stagewire.entry.request_log import log_schema, replication
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.requests import request_state
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.wiring import coordinator
from stagewire.pipeline.wiring.fence import Fence


def remove_epoch_fence(monkeypatch):
    """Once its epoch has started, a stage processes whether or not its lease holds."""
    monkeypatch.setattr(
        Fence, "check_lease", lambda self: self.wiring if self.wiring and self.wiring.has_started else None
    )


def remove_lease_wait(monkeypatch):
    monkeypatch.setattr(coordinator, "compute_lease_wait", lambda *arguments: 0.0)


def remove_position_check(monkeypatch):
    monkeypatch.setattr(Worker, "_check_position", lambda *arguments: True)


def remove_second_copy(monkeypatch):
    monkeypatch.setattr(replication, "QUORUM_SIZE", 1)


def remove_second_fsync(monkeypatch):
    """Only the first store to record a request fsyncs it. The others acknowledge it as soon as it is written."""
    write, first_logs = RequestLog._write, {}

    def write_without_second_fsync(self, function, *arguments, durable=True):
        if function is log_schema.write_copies:
            durable = all(first_logs.setdefault(copy.record, self) is self for copy in arguments[0])
        return write(self, function, *arguments, durable=durable)

    monkeypatch.setattr(RequestLog, "_write", write_without_second_fsync)


def remove_resume_index(monkeypatch):
    initialize = request_state.StreamCursor.__init__
    monkeypatch.setattr(request_state.StreamCursor, "__init__", lambda self, state, _: initialize(self, state, None))

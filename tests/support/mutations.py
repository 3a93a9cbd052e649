"""Each function removes one safety mechanism from the product, for the duration of one test."""

from stagewire.entry.requests.log_actor import LogActor

from stagewire.entry.request_log import replication
from stagewire.entry.request_log.log_messages import StoreCopies, StoreReplies, StoreReply
from stagewire.entry.requests import request_state
from stagewire.pipeline.execution.sequence import NOT_STARTED, Sequence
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
    monkeypatch.setattr(Sequence, "is_next_position", lambda self, position: self.next_position != NOT_STARTED)


def remove_second_copy(monkeypatch):
    monkeypatch.setattr(replication, "QUORUM_SIZE", 1)


def remove_second_fsync(monkeypatch):
    """A store acknowledges another node's copies before it has written them."""
    handle_call = LogActor.handle_call

    async def acknowledge_at_once(self, sender, message):
        if not isinstance(message, StoreCopies):
            return await handle_call(self, sender, message)
        self.spawn_task(handle_call(self, sender, message))
        return StoreReplies([StoreReply() for _ in message.copies])

    monkeypatch.setattr(LogActor, "handle_call", acknowledge_at_once)


def remove_resume_index(monkeypatch):
    initialize = request_state.StreamCursor.__init__
    monkeypatch.setattr(request_state.StreamCursor, "__init__", lambda self, state, _: initialize(self, state, None))

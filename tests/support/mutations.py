"""Each function removes one safety mechanism from the product, for the duration of one test."""

from stagewire.entry.request_log import proposer
from stagewire.entry.request_log.log_messages import Accept, Done, Replies
from stagewire.entry.request_log.store import Store
from stagewire.entry.request_log.store_calls import StoreCalls
from stagewire.entry.request_log.views import View
from stagewire.entry.requests import request_state
from stagewire.model.synthetic_drafts import SpeculativeStage
from stagewire.pipeline.execution.forward_pass import ForwardPass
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


def remove_rewind(monkeypatch):
    monkeypatch.setattr(SpeculativeStage, "truncate_cache", lambda *arguments: None)


def remove_commit_wait(monkeypatch):
    """A stage reads the rows of drafts from its cache, as it does those of any other position."""
    read_state = ForwardPass._read_state

    def read_all_rows(self, sequence, start, end):
        return read_state(self, sequence, start, sequence.cache.row_count)

    monkeypatch.setattr(ForwardPass, "_read_state", read_all_rows)


def remove_second_copy(monkeypatch):
    monkeypatch.setattr(View, "majority", 1)
    remove_second_site(monkeypatch)


def remove_second_site(monkeypatch):
    monkeypatch.setattr(proposer, "SITE_TIMEOUT_S", 0.0)


def remove_intersection(monkeypatch):
    """Any two members are a quorum."""
    monkeypatch.setattr(View, "majority", property(lambda view: min(2, len(view.members))))


def remove_second_fsync(monkeypatch):
    """A store acknowledges another node's request before it has written it."""
    answer_operations = StoreCalls.answer_operations

    async def acknowledge_at_once(self, sender, message):
        if not all(isinstance(operation, Accept) for operation in message.operations):
            return await answer_operations(self, sender, message)
        self._actor.spawn_task(answer_operations(self, sender, message))
        return Replies([], [Done() for _ in message.operations])

    monkeypatch.setattr(StoreCalls, "answer_operations", acknowledge_at_once)


def remove_marker(monkeypatch):
    """A store keeps its incarnation, and so its vote, after a restore."""
    renew_incarnation = Store._renew_incarnation

    def keep_incarnation(self):
        renew_incarnation(self)
        self.incarnation = 1

    monkeypatch.setattr(Store, "_renew_incarnation", keep_incarnation)


def remove_resume_index(monkeypatch):
    initialize = request_state.StreamCursor.__init__
    monkeypatch.setattr(request_state.StreamCursor, "__init__", lambda self, state, _: initialize(self, state, None))

"""The messages between entry nodes."""

import msgspec

from stagewire.actor import Message
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.request_log.copies import Proposal, RequestCopy, StoreId, StoreSet
from stagewire.transport.interface import NodeId

LOG_ACTOR_ID = "request-log"
FETCH_LANE = 1  # Repair traffic must not delay acceptance.


class StoreCopies(Message, tag="store_copies"):
    copies: list[RequestCopy]


class StoreReply(msgspec.Struct, array_like=True, gc=False):
    """The sender has fsynced the copy."""

    superseding_copy: RequestCopy | None = None


class StoreReplies(Message, tag="store_replies"):
    replies: list[StoreReply]  # For a prefix of the copies. Empty if the sender stored nothing.


class DriverStatus(msgspec.Struct, array_like=True, gc=False):
    status: str
    is_stalled: bool
    has_client: bool
    holders: StoreSet
    recorded_on: StoreSet
    fingerprint: str = ""  # Empty if the driver's node lacks the request's model.


class Progress(msgspec.Struct, array_like=True, gc=False):
    request_id: str
    start_index: int
    token_ids: list[int]
    checkpoint: Checkpoint
    driver: DriverStatus | None = None  # In heartbeats only.
    logprobs: list[bytes] = []  # See `compact_logprobs`.
    content_hash: int = 0  # Of the record that the tokens belong to.
    proposal: Proposal | None = None  # A completion that no two stores could record. `token_ids` is then whole.


class ProgressBatch(Message, tag="progress_batch"):
    items: list[Progress]
    is_release: bool = False  # The sender stops driving these requests.


class ResendTokens(Message, tag="resend_tokens"):
    """The sender missed a `ProgressBatch`, and needs these requests' tokens from index 0."""

    request_ids: list[str]


class LookupRequests(Message, tag="lookup_requests"):
    request_ids: list[str]


class Downtime(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A store's last long downtime, in Unix seconds. For a restored backup, it starts when the backup was made."""

    started_at: float
    ended_at: float
    min_lifetime_s: float  # A stored answer that was younger at `started_at` still has its row or its tombstone.
    is_recent: bool = True  # The store still has every tombstone that it wrote after `ended_at`.


class LookupReply(msgspec.Struct, array_like=True, gc=False):
    store_id: StoreId
    roster: StoreSet
    unsynced_stores: StoreSet  # The sender may have lost requests that it shared with these stores.
    lost_stores: StoreSet
    is_roster_complete: bool
    copy: RequestCopy | None = None
    checkpoint: Checkpoint | None = None
    driver: DriverStatus | None = None  # Set if the sender drives the request.
    is_damaged: bool = False  # The sender has a row that it cannot read, so this is no denial.
    client_node_ids: list[NodeId] = []  # The entry nodes at which the sender knows of an attached client.
    advancing_node_id: NodeId = ""  # The driver that `checkpoint` is from, if it is recent and reaches a pipeline.
    downtime: Downtime | None = None
    client_owners: list[str] = []  # Of the calls that await the request at the sender, even before a takeover.


class LookupReplies(Message, tag="lookup_replies"):
    replies: list[LookupReply]  # For a prefix of the ids.


class ChangeCursor(msgspec.Struct, frozen=True, array_like=True):
    """An offset in one store's change feed. `run_id` is the node id of the process that issued it."""

    run_id: str = ""
    change_number: int = 0
    generation: int = 0  # See `RequestLog.rewind_feeds`.


class StoreStatus(msgspec.Struct, frozen=True, array_like=True):
    writable_stores: StoreSet = ()  # In the sender's view.
    is_draining: bool = False
    is_repairing: bool = False
    replicated_on: StoreSet = ()  # If not empty, these stores hold enough copies of each of the sender's requests.
    awaits_syncs: bool = False  # A silent store can leave the roster once the peers have read the sender's feed.
    has_backlog: bool = False  # See `StoreDirectory.has_backlog`.
    unsynced_stores: StoreSet = ()  # The sender's copies may lack the changes of these stores.
    has_moved: bool = False  # The sender's store has run at another address, so it replaces no store at this one.
    started_at: float = 0.0  # Unix seconds. Of two processes with one store id, the later one exits.
    outlived_stores: StoreSet = ()  # See `StoreDirectory.list_outlived_stores`.
    uptime_s: float = 0.0
    saved_outlived_stores: StoreSet | None = None  # From the sender's previous run, or None if it had none.


class SyncRequest(Message, tag="sync_request"):
    """Also acknowledges that the sender has fsynced every change up to `cursor`."""

    store_id: StoreId
    cursor: ChangeCursor
    roster: dict[StoreId, int]
    read_cursor: ChangeCursor | None = None  # Where to continue while the sender takes no new rows.


class SyncReply(Message, tag="sync_reply"):
    status: StoreStatus
    roster: dict[StoreId, int]
    summaries: str | None  # A JSON array that only `RequestLog` reads, or None if the sender's disk failed.
    cursor: ChangeCursor
    has_more: bool
    addresses: dict[StoreId, str]  # Where each store last ran. Only in the first reply to a peer.


class SyncNotice(Message, tag="sync_notice"):
    """Asks the recipient to send its next `SyncRequest` now."""


class FetchCopies(Message, tag="fetch_copies"):
    request_ids: list[str]
    max_bytes: int  # The reply ends with the copy that reaches this size.


class FetchReply(Message, tag="fetch_reply"):
    copies: list[RequestCopy] | None  # None if the sender's disk failed.
    remaining_ids: list[str]  # Omitted to bound the size of the reply.
    damaged_ids: list[str]

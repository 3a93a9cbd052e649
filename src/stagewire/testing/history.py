"""The history of a run: JSON Lines with what clients sent and received. Times are Unix seconds."""

import dataclasses
import itertools
import math
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Literal, Self

import msgspec

from stagewire.client.event_stream import ConnectionRecord
from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.launcher.event_logs import open_file, read_lines
from stagewire.testing.workloads import WorkloadSpec

HISTORY_FILE_NAME = "history.jsonl"
COMPACT_HISTORY_FILE_NAME = "history.jsonl.gz"
UNAVAILABLE_STATUS = "unavailable"
FINAL_STATUSES = ("completed", "failed", "cancelled")
_TICKS_PER_S = 10_000

# failed: an explicit error after acceptance. lost: a resume was refused. unfinished: the client stopped waiting.
StreamOutcome = Literal["completed", "failed", "rejected", "lost", "protocol_error", "unfinished"]


class ToolCall(msgspec.Struct, array_like=True):
    name: str = ""
    arguments: str = ""


class StreamRecord(msgspec.Struct, tag="stream", omit_defaults=True):
    body: dict[str, Any]
    sent_at: float
    outcome: StreamOutcome = "unfinished"
    ended_at: float = 0.0
    request_id: str | None = None
    accepted_at: float | None = None
    token_indexes: list[int] = []
    token_times: list[float] = []
    texts: list[str] = []
    final_text: str = ""
    reasoning: str = ""
    tool_calls: list[ToolCall] | None = None  # If None, neither the calls nor the reasoning were recorded.
    finish_reason: str | None = None
    is_provisional: bool = False  # The stream's end, which may then differ from the status.
    http_status: int | None = None
    error_code: str | None = None
    error_message: str | None = None
    prompt_tokens: int = 0  # The load generator's count, until the usage of a completed stream replaces it.
    cached_tokens: int = 0
    connections: list[ConnectionRecord] = []
    recorded_on: list[str] | None = None  # From a lookup directly after acceptance.
    pipelines: list[tuple[float, int]] = []  # From lookups: when the request was seen on which pipeline.
    stored_text: str | None = None  # From a lookup at the end of the run, if the status was `completed`.
    final_status: str | None = None  # From that lookup. It is `UNAVAILABLE_STATUS` if no entry node could tell.
    final_error_code: str | None = None  # From that lookup.
    audited_at: float | None = None  # The end of that lookup.
    is_deleted: bool = False  # After that lookup, a DELETE got 200.
    status_after_delete: str | None = None  # From a later lookup that did not fail.
    not_found_at: float | None = None  # A lookup within the retention period returned 404.
    is_cancel_requested: bool = False  # By the load generator, after the measurement.

    @property
    def is_successful(self) -> bool:
        return self.outcome == "completed" or (self.is_cancel_requested and self.error_code == "cancelled")

    def get_token_gaps(self) -> list[float]:
        return [later - earlier for earlier, later in itertools.pairwise(self.token_times)]

    def get_waits(self) -> Iterator[tuple[float, float]]:
        """Return the intervals between acceptance, each token and the end."""
        times = [] if self.accepted_at is None else [self.accepted_at, *self.token_times, self.ended_at]
        return itertools.pairwise(times)


class CompactStreamRecord(msgspec.Struct, tag="compact_stream", omit_defaults=True):
    """A `StreamRecord` without the fields that follow from others. Token times are rounded to ticks."""

    stream: StreamRecord
    token_intervals: list[int] = []  # In ticks, the first since `sent_at`.
    has_stored_text: bool = False  # It equals the streamed text.

    @classmethod
    def from_stream(cls, stream: StreamRecord) -> Self:
        ticks = [round((time - stream.sent_at) * _TICKS_PER_S) for time in stream.token_times]
        has_stored_text = stream.stored_text == "".join(stream.texts) + stream.final_text
        remainder = msgspec.structs.replace(
            stream,
            token_times=[],
            token_indexes=[] if stream.token_indexes == list(range(len(ticks))) else stream.token_indexes,
            stored_text=None if has_stored_text else stream.stored_text,
        )
        return cls(remainder, [later - earlier for earlier, later in itertools.pairwise([0, *ticks])], has_stored_text)

    def expand_stream(self) -> StreamRecord:
        stream = self.stream
        return msgspec.structs.replace(
            stream,
            token_times=[stream.sent_at + ticks / _TICKS_PER_S for ticks in itertools.accumulate(self.token_intervals)],
            token_indexes=stream.token_indexes or list(range(len(self.token_intervals))),
            stored_text="".join(stream.texts) + stream.final_text if self.has_stored_text else stream.stored_text,
        )


class FaultRecord(msgspec.Struct, tag="fault", omit_defaults=True):
    time: float
    kind: str
    node: str | list[str]  # Each is a node id, a HOST:PORT, a host or an entry node's URL.
    ended_at: float | None = None  # When the fault was undone, or the replacement started.
    description: str = ""

    @property
    def nodes(self) -> list[str]:
        return [self.node] if isinstance(self.node, str) else self.node

    @property
    def interval(self) -> tuple[float, float]:
        return self.time, self.ended_at or math.inf


class Hardware(msgspec.Struct, frozen=True):
    """The inputs of the roofline. A bound whose input is None is left out."""

    core_count: int | None = None
    link_bytes_per_s: float | None = None
    floor_cpu_s_per_hop: float | None = None
    relative_speed: float = 1.0  # The mean speed of the pipelines' slowest stages, against the configured delays.


class RunStart(msgspec.Struct, tag="run_start"):
    time: float
    workload: WorkloadSpec
    config: Config
    warmup_s: float = 0.0
    hardware: Hardware = Hardware()
    is_fault_list_complete: bool = False  # Outside the recorded faults, every node was alive and reachable.


class RunEnd(msgspec.Struct, tag="run_end"):
    time: float  # No request was sent after this time.
    request_count: int
    max_worker_utilization: float = 0.0  # The busiest load generator's share of one core.
    warmed_up_at: float = 0.0  # If the warm-up lasted longer than `RunStart.warmup_s`.


class PipelineView(msgspec.Struct):
    pipeline: int
    ready: bool
    stages: list[str | None]


class ClusterSample(msgspec.Struct, tag="cluster", omit_defaults=True):
    time: float
    ready_count: int
    pipelines: list[PipelineView] = []  # Those that changed since the previous sample.
    addresses: dict[str, str] = {}  # By node id, of the members that no earlier sample lists.


class ResourceSample(msgspec.Struct, tag="resources"):
    time: float
    cpu_seconds: float  # Of all node processes so far.
    max_stage_rss_bytes: int
    max_entry_rss_bytes: int


HistoryRecord = StreamRecord | FaultRecord | RunStart | RunEnd | ClusterSample | ResourceSample


@dataclasses.dataclass
class History:
    starts: list[RunStart] = dataclasses.field(default_factory=list)  # One for each merged history.
    ends: list[RunEnd] = dataclasses.field(default_factory=list)
    streams: list[StreamRecord] = dataclasses.field(default_factory=list)
    faults: list[FaultRecord] = dataclasses.field(default_factory=list)
    cluster_samples: list[ClusterSample] = dataclasses.field(default_factory=list)
    resource_samples: list[ResourceSample] = dataclasses.field(default_factory=list)

    @property
    def config(self) -> Config:
        return self.starts[0].config

    @property
    def accepted_streams(self) -> list[StreamRecord]:
        return [stream for stream in self.streams if stream.accepted_at is not None]

    @property
    def is_complete(self) -> bool:
        """Whether every request that was sent has a record."""
        return len(self.ends) == len(self.starts) and sum(end.request_count for end in self.ends) == len(self.streams)


class HistoryWriter:
    """Several threads may write at once. A .gz file gets compact stream records."""

    def __init__(self, path: Path) -> None:
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            self._file = open_file(path, "xb")
        except OSError as error:
            raise UsageError(f"cannot create {path}: {error.strerror}") from error
        self._is_compact = path.suffix == ".gz"
        self._lock = threading.Lock()

    def write_record(self, record: HistoryRecord) -> None:
        if self._is_compact and isinstance(record, StreamRecord):
            line = msgspec.json.encode(CompactStreamRecord.from_stream(record)) + b"\n"
        else:
            line = msgspec.json.encode(record) + b"\n"
        with self._lock:
            self._file.write(line)

    def close(self) -> None:
        self._file.close()


def find_history_file(directory: Path) -> Path:
    compact_path = directory / COMPACT_HISTORY_FILE_NAME
    return compact_path if compact_path.exists() else directory / HISTORY_FILE_NAME


def load_history(paths: Iterable[Path], fault_paths: Iterable[Path] = ()) -> History:
    """Merge the histories of one run's client machines, and the fault lists of an external injector."""
    records: list[HistoryRecord] = []
    for path in dict.fromkeys(paths):
        file_records = _decode_lines(path, HistoryRecord | CompactStreamRecord)
        if not any(isinstance(record, RunStart) for record in file_records):
            raise UsageError(f"{path} is not a history: it has no run_start record")
        records += file_records
    for path in dict.fromkeys(fault_paths):
        records += _decode_lines(path, FaultRecord)
        for start in (record for record in records if isinstance(record, RunStart)):
            start.is_fault_list_complete = True
    history = History()
    lists: dict[type, list[Any]] = {
        RunStart: history.starts,
        RunEnd: history.ends,
        StreamRecord: history.streams,
        FaultRecord: history.faults,
        ClusterSample: history.cluster_samples,
        ResourceSample: history.resource_samples,
    }
    for record in sorted(records, key=lambda item: item.sent_at if isinstance(item, StreamRecord) else item.time):
        lists[type(record)].append(record)
    if any(start.config != history.config for start in history.starts):
        raise UsageError("the histories were recorded with different configurations")
    return history


def _decode_lines(path: Path, record_type: Any) -> list[HistoryRecord]:
    decoder = msgspec.json.Decoder(record_type)
    records = []
    for number, line in read_lines(path):
        try:
            record = decoder.decode(line)
        except msgspec.DecodeError as error:
            raise UsageError(f"{path}:{number}: {error}") from error
        records.append(record.expand_stream() if isinstance(record, CompactStreamRecord) else record)
    return records

"""One load generator process.

Standard input carries a `WorkerPlan`, then the start time, then EOF to stop sending requests.
Standard output carries `WorkerProgress` and `StreamRecord` lines.
"""

import asyncio
import contextlib
import gc
import math
import random
import sys
import time
from collections import deque
from typing import Any

import msgspec
import uvloop

from stagewire.client import AsyncClient, ClientError
from stagewire.config import Config
from stagewire.testing.agent_workload import AgentSession
from stagewire.testing.checks import RESUME_DEADLINE_S
from stagewire.testing.history import FINAL_STATUSES, StreamRecord
from stagewire.testing.recording import LOOKUP_TIMEOUT_S, audit_deletion, audit_request, look_up_request, record_stream
from stagewire.testing.workloads import Workload, WorkloadSpec, count_message_tokens

PROGRESS_INTERVAL_S = 0.5
REJECTION_BACKOFF_S = 1.0
PIPELINE_POLL_INTERVAL_S = 2.0
STALL_GRACE_S = 60.0  # A stream is abandoned after this much silence beyond the stall timeout.
MAX_OPEN_STREAMS = 4000
MAX_UNAUDITED_STREAMS = 5000
AUDIT_CONCURRENCY = 8
DELETION_STRIDE = 16  # At the end, this many requests lie between two that are deleted.
MAX_DELETION_COUNT = 8


class WorkerPlan(msgspec.Struct):
    entry_urls: list[str]
    api_key: str | None
    workload: WorkloadSpec
    config: Config
    model_id: str
    worker_index: int
    worker_count: int
    ramp_s: float
    should_poll_pipelines: bool
    should_cancel_at_stop: bool
    stop_timeout_s: float | None = None


class WorkerProgress(msgspec.Struct, tag="progress"):
    request_count: int = 0
    token_count: int = 0
    open_stream_count: int = 0
    utilization: float = 0.0
    starting_count: int = 0  # Closed loops whose first request has neither a token nor an end, and first turns.


class LoadWorker:
    def __init__(self, plan: WorkerPlan) -> None:
        self._plan = plan
        self._workload = Workload(plan.workload, plan.config.model, plan.worker_index, plan.worker_count)
        self._loop_count = len(range(plan.worker_index, plan.workload.stream_count or 0, plan.worker_count))
        self._session_indexes = range(plan.worker_index, plan.workload.conversation_count or 0, plan.worker_count)
        self._starting_session_indexes = set(self._session_indexes)
        self._client = AsyncClient(plan.entry_urls, plan.api_key)
        self._stop_requested = asyncio.Event()
        self._stopped_at = math.inf
        self._tasks = asyncio.TaskGroup()
        self._open_streams: dict[asyncio.Timeout, StreamRecord] = {}
        self._unaudited: deque[StreamRecord] = deque()
        self._first_records: list[StreamRecord] = []
        self._ids_to_delete: set[str | None] = set()
        self._ended_token_count = 0
        self._progress = WorkerProgress()

    async def run(self, started_at: float) -> None:
        plan = self._plan
        cpu_started_s = time.process_time()
        monitor = asyncio.create_task(self._monitor_streams())
        with contextlib.suppress(TimeoutError):
            async with self._client, asyncio.timeout(None) as stop_timeout:
                async with self._tasks:
                    if plan.workload.requests_per_s:
                        self._tasks.create_task(self._run_open_loop(started_at))
                    else:
                        for _ in range(self._loop_count):
                            self._tasks.create_task(self._run_closed_loop())
                    for session_index in self._session_indexes:
                        self._tasks.create_task(self._run_agent_session(session_index))
                    self._tasks.create_task(self._audit_old_streams())
                    await asyncio.to_thread(sys.stdin.buffer.read)
                    self._stop_requested.set()
                    self._stopped_at = time.time()
                    if plan.stop_timeout_s is not None:
                        stop_timeout.reschedule(asyncio.get_running_loop().time() + plan.stop_timeout_s)
                    self._progress.utilization = (time.process_time() - cpu_started_s) / (time.time() - started_at)
                # A DELETE also drops cached prefixes, which would distort the measurement if it came earlier.
                records = list(self._unaudited)[DELETION_STRIDE - 1 :: DELETION_STRIDE][:MAX_DELETION_COUNT]
                self._ids_to_delete = {record.request_id for record in records}
                await asyncio.gather(*(self._audit_streams(0) for _ in range(AUDIT_CONCURRENCY)))
        for record in [*self._unaudited, *self._open_streams.values()]:  # Only after `stop_timeout_s`.
            _write_line(record)
        monitor.cancel()
        self.report_progress()

    def report_progress(self) -> None:
        self._progress.open_stream_count = len(self._open_streams)
        open_token_count = sum(len(record.texts) for record in self._open_streams.values())
        self._progress.token_count = self._ended_token_count + open_token_count
        started_count = sum(bool(record.texts or record.ended_at) for record in self._first_records)
        self._progress.starting_count = self._loop_count - started_count + len(self._starting_session_indexes)
        _write_line(self._progress)

    async def _run_closed_loop(self) -> None:
        await self._sleep_unless_stopped(random.uniform(0, self._plan.ramp_s))
        self._first_records.append(record := self._create_record(self._workload.create_first_request()))
        while not self._stop_requested.is_set():
            await self._send_request(record)
            if record.outcome != "completed":
                await self._sleep_unless_stopped(REJECTION_BACKOFF_S * random.uniform(0.5, 1.5))
            record = self._create_record(self._workload.create_request())

    async def _run_agent_session(self, session_index: int) -> None:
        session = AgentSession(self._plan.workload, self._plan.config.model, session_index)
        while not self._stop_requested.is_set():
            bodies = session.create_requests()
            texts = await asyncio.gather(*map(self._send_until_completed, bodies))
            self._starting_session_indexes.discard(session_index)
            await self._sleep_unless_stopped(session.record_answers(bodies, texts))

    async def _send_until_completed(self, body: dict[str, Any]) -> str:
        """Return the answer's text. It is incomplete only after the stop."""
        while True:
            await self._send_request(record := self._create_record(body))
            if record.outcome != "completed":
                await self._sleep_unless_stopped(REJECTION_BACKOFF_S * random.uniform(0.5, 1.5))
            if record.outcome == "completed" or self._stop_requested.is_set():
                return "".join(record.texts)

    async def _run_open_loop(self, started_at: float) -> None:
        slots = asyncio.Semaphore(MAX_OPEN_STREAMS)
        for offset_s, burst_user in self._workload.generate_arrivals():
            await self._sleep_unless_stopped(started_at + offset_s - time.time())
            await slots.acquire()
            if self._stop_requested.is_set():
                return
            record = self._create_record(self._workload.create_request(burst_user))
            self._tasks.create_task(self._send_request(record)).add_done_callback(lambda _: slots.release())

    async def _sleep_unless_stopped(self, duration_s: float) -> None:
        if duration_s > 0:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._stop_requested.wait(), duration_s)

    def _create_record(self, body: dict[str, Any]) -> StreamRecord:
        prompt_tokens = count_message_tokens(body["messages"])
        return StreamRecord({"model": self._plan.model_id, **body}, 0.0, prompt_tokens=prompt_tokens)

    async def _send_request(self, record: StreamRecord) -> None:
        record.sent_at = time.time()
        self._progress.request_count += 1
        answered = asyncio.Event()
        self._tasks.create_task(self._observe_request(record, answered))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                self._open_streams[timeout] = record
                await record_stream(self._client, record, answered)
        del self._open_streams[timeout]
        answered.set()
        self._ended_token_count += len(record.texts)
        if record.outcome == "completed":
            self._workload.record_reply(record.body, "".join(record.texts))
        elif record.accepted_at is None:
            del record.body["messages"]  # Nothing is compared with a refused prompt.
        self._unaudited.append(record)
        await self._audit_streams(MAX_UNAUDITED_STREAMS)

    async def _observe_request(self, record: StreamRecord, answered: asyncio.Event) -> None:
        await answered.wait()
        while record.request_id:
            await look_up_request(self._client, record)
            if not self._plan.should_poll_pipelines:
                break
            await asyncio.sleep(PIPELINE_POLL_INTERVAL_S)
            if record.ended_at:
                break
        if record.request_id and record.recorded_on is None:  # The audit skips a request that may have expired.
            await self._sleep_unless_stopped(record.sent_at + self._plan.config.entry.retention_s / 4 - time.time())
            if record.recorded_on is None and not self._stop_requested.is_set():
                await look_up_request(self._client, record)

    async def _audit_old_streams(self) -> None:
        """Look requests up before they may have expired."""
        while not self._stop_requested.is_set():
            max_sent_at = time.time() - self._plan.config.entry.retention_s / 3
            self._unaudited = deque(sorted(self._unaudited, key=lambda record: record.sent_at))
            await asyncio.gather(*(self._audit_streams(0, max_sent_at) for _ in range(AUDIT_CONCURRENCY)))
            await self._sleep_unless_stopped(self._plan.config.entry.retention_s / 24)

    async def _audit_streams(self, remaining_count: int, max_sent_at: float = math.inf) -> None:
        """Look ended requests up once more, as late as possible, to find any that a later fault erased."""
        retry_deadline, outcome_deadline = time.monotonic() + LOOKUP_TIMEOUT_S, time.monotonic() + RESUME_DEADLINE_S
        while len(self._unaudited) > remaining_count and self._unaudited[0].sent_at <= max_sent_at:
            record = self._unaudited.popleft()
            try:
                if record.request_id and time.time() - record.sent_at < self._plan.config.entry.retention_s / 2:
                    await audit_request(self._client, record, retry_deadline, outcome_deadline)
                    if record.request_id in self._ids_to_delete and record.final_status in FINAL_STATUSES:
                        await self._audit_deletion(record)
            finally:
                _write_line(record)

    async def _audit_deletion(self, record: StreamRecord) -> None:
        async with contextlib.AsyncExitStack() as stack:
            clients = (AsyncClient([url], self._plan.api_key) for url in self._plan.entry_urls)
            await audit_deletion(self._client, [await stack.enter_async_context(each) for each in clients], record)

    async def _monitor_streams(self) -> None:
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL_S)
            self.report_progress()
            oldest_allowed = time.time() - self._plan.config.entry.stall_timeout_s - STALL_GRACE_S
            for timeout, record in self._open_streams.items():
                last_progress_at = record.token_times[-1] if record.token_times else record.sent_at
                if last_progress_at < oldest_allowed and not timeout.expired():
                    timeout.reschedule(0)
                # Only after a further token, so that no wait that began during the measurement is cut short.
                has_progressed = bool(record.token_times) and last_progress_at > self._stopped_at
                if self._plan.should_cancel_at_stop and has_progressed and not record.is_cancel_requested:
                    record.is_cancel_requested = True
                    self._tasks.create_task(self._cancel_request(record))

    async def _cancel_request(self, record: StreamRecord) -> None:
        assert record.request_id is not None
        with contextlib.suppress(ClientError):  # The stream then runs to its end.
            await self._client.cancel_request(record.request_id)


def _write_line(record: WorkerProgress | StreamRecord) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(record) + b"\n")
    sys.stdout.buffer.flush()


def main() -> None:
    worker = LoadWorker(msgspec.json.decode(sys.stdin.buffer.readline(), type=WorkerPlan))
    gc.freeze()  # A full collection over the modules and the trace would appear as a gap in every stream.
    worker.report_progress()
    uvloop.run(worker.run(float(sys.stdin.buffer.readline())))


if __name__ == "__main__":
    main()

"""Run a workload against a cluster from several processes, and save its history."""

import asyncio
import contextlib
import dataclasses
import math
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

import msgspec

from stagewire.client import AsyncClient, ClientError
from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.launcher.processes import ProcessGroup, get_core_count
from stagewire.testing.history import (
    ClusterSample,
    Hardware,
    HistoryWriter,
    PipelineView,
    ResourceSample,
    RunEnd,
    RunStart,
    StreamRecord,
)
from stagewire.testing.load_worker import WorkerPlan, WorkerProgress
from stagewire.testing.recording import send_requests
from stagewire.testing.workloads import STREAMS_PER_PIPELINE, Workload, WorkloadSpec
from stagewire.transport.sockets import raise_descriptor_limit

STREAMS_PER_WORKER = 150
REQUESTS_PER_S_PER_WORKER = 20
SAMPLE_INTERVAL_S = 0.5
QUERY_TIMEOUT_S = 5.0
MAX_WARMUP_EXTENSION_S = 60.0
_WORKER_OUTPUT_DECODER = msgspec.json.Decoder(WorkerProgress | StreamRecord)


class _MemberView(msgspec.Struct):
    node_id: str
    address: str


class _ClusterView(msgspec.Struct):
    members: list[_MemberView]
    pipelines: list[PipelineView]


class _WorkerProcess:
    def __init__(self, group: ProcessGroup, plan: WorkerPlan) -> None:
        command = [sys.executable, "-m", "stagewire.testing.load_worker"]
        self._process = group.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._process.stdin and self._process.stdout
        self.input, self.output = self._process.stdin, self._process.stdout
        self.progress = WorkerProgress()
        self.send_line(plan)

    def send_line(self, value: object) -> None:
        self.input.write(msgspec.json.encode(value) + b"\n")
        self.input.flush()

    def wait_until_started(self) -> None:
        if not (line := self.output.readline()):
            raise UsageError("a load generator process did not start")
        self.progress = msgspec.json.decode(line, type=WorkerProgress)

    def copy_output(self, writer: HistoryWriter) -> None:
        with self.output:
            for record in map(_WORKER_OUTPUT_DECODER.decode, self.output):
                if isinstance(record, WorkerProgress):
                    self.progress = record
                else:
                    writer.write_record(record)
        if exit_code := self._process.wait():
            raise UsageError(f"a load generator process exited with code {exit_code}")


@dataclasses.dataclass(eq=False)
class LoadRun:
    """Sends requests during a `with` block. Leaving it waits for the open streams, and completes the history."""

    entry_urls: Sequence[str]
    workload: WorkloadSpec
    history_path: Path
    _: dataclasses.KW_ONLY
    config: Config = dataclasses.field(default_factory=Config)  # The cluster's.
    api_key: str | None = None
    warmup_s: float = 5.0  # Left out of the throughput and latency figures.
    worker_count: int | None = None
    hardware: Hardware = dataclasses.field(default_factory=Hardware)
    is_fault_list_complete: bool = False
    should_poll_pipelines: bool = False  # Needed to attribute faults to streams without event logs.
    should_cancel_at_stop: bool = False  # Cancels each open stream after its next token, instead of awaiting its end.
    stop_timeout_s: float | None = None  # Streams that are still open this long after the stop are saved unfinished.
    sample_resources: Callable[[], ResourceSample] | None = None

    def __enter__(self) -> Self:
        workload = Workload(self.workload, self.config.model)  # Reports an invalid trace before any process starts.
        raise_descriptor_limit()
        self._model_id, ready_count = asyncio.run(self._inspect_cluster())
        if self.workload.name == "mixed" and not self.workload.requests_per_s:
            requests_per_s = workload.compute_capacity(self.config.compute) * max(1, ready_count) / 2
            self.workload = msgspec.structs.replace(self.workload, requests_per_s=requests_per_s)
        elif not self.workload.stream_count and not self.workload.requests_per_s:
            stream_count = STREAMS_PER_PIPELINE * max(1, ready_count)
            self.workload = msgspec.structs.replace(self.workload, stream_count=stream_count)
        if self.workload.name == "agent" and not self.workload.conversation_count:
            self.workload = msgspec.structs.replace(self.workload, conversation_count=max(1, ready_count))
        self._stopped_at: float | None = None
        self._warmed_up_at = 0.0
        self._extra_request_count = 0
        self._closed = threading.Event()
        with contextlib.ExitStack() as stack:
            self.writer = stack.enter_context(contextlib.closing(HistoryWriter(self.history_path)))
            plans = self._create_plans()
            executor = stack.enter_context(ThreadPoolExecutor(len(plans) + 1))
            stack.callback(self._closed.set)
            group = stack.enter_context(contextlib.closing(ProcessGroup()))
            self._workers = [_WorkerProcess(group, plan) for plan in plans]
            for worker in self._workers:
                worker.wait_until_started()
            self.started_at = time.time()
            self.writer.write_record(
                RunStart(
                    self.started_at,
                    self.workload,
                    self.config,
                    self.warmup_s,
                    self.hardware,
                    self.is_fault_list_complete,
                )
            )
            self._readers: list[Future[None]] = []
            for worker in self._workers:
                worker.send_line(self.started_at)
                self._readers.append(executor.submit(worker.copy_output, self.writer))
            self._sampler = executor.submit(lambda: asyncio.run(self._sample_cluster()))
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        with self._exit_stack:
            if exception_type is None:
                stopped_at = self.stop_sending()
                for reader in self._readers:
                    reader.result()
                self._closed.set()
                self._sampler.result()
                progress = self.get_progress()
                self.writer.write_record(
                    RunEnd(stopped_at, progress.request_count, progress.utilization, self._warmed_up_at)
                )

    def wait_for_warmup(self) -> None:
        """Wait for `warmup_s`, and longer while the first prompts of a closed loop are still queued."""
        time.sleep(max(0.0, self.started_at + self.warmup_s - time.time()))
        deadline = time.monotonic() + MAX_WARMUP_EXTENSION_S
        while self.warmup_s and self.get_progress().starting_count and time.monotonic() < deadline:
            time.sleep(0.1)
            self._warmed_up_at = time.time()

    def send_requests(self, bodies: Sequence[dict[str, Any]]) -> list[StreamRecord]:
        """Send `bodies` at once beside the workload, wait for their ends, and add them to the history."""
        records = send_requests(self.entry_urls, self.api_key, bodies)
        self._extra_request_count += len(records)
        for record in records:
            self.writer.write_record(record)
        return records

    def stop_sending(self) -> float:
        """Send no new request, and return the time of the first call."""
        if self._stopped_at is None:
            self._stopped_at = time.time()
            for worker in self._workers:
                worker.input.close()
        return self._stopped_at

    def is_finished(self) -> bool:
        return all(reader.done() for reader in self._readers)

    def get_progress(self) -> WorkerProgress:
        reports = [worker.progress for worker in self._workers]
        return WorkerProgress(
            sum(report.request_count for report in reports) + self._extra_request_count,
            sum(report.token_count for report in reports),
            sum(report.open_stream_count for report in reports),
            max(report.utilization for report in reports),
            sum(report.starting_count for report in reports),
        )

    def _create_plans(self) -> list[WorkerPlan]:
        needed_count = max(
            ((self.workload.stream_count or 0) + (self.workload.conversation_count or 0)) / STREAMS_PER_WORKER,
            (self.workload.requests_per_s or 0) / REQUESTS_PER_S_PER_WORKER,
        )
        worker_count = self.worker_count or min(math.ceil(needed_count), math.ceil(get_core_count() / 2))
        return [
            WorkerPlan(
                entry_urls=list(self.entry_urls),
                api_key=self.api_key,
                workload=self.workload,
                config=self.config,
                model_id=self._model_id,
                worker_index=worker_index,
                worker_count=worker_count,
                ramp_s=self.warmup_s / 2,
                should_poll_pipelines=self.should_poll_pipelines,
                should_cancel_at_stop=self.should_cancel_at_stop,
                stop_timeout_s=self.stop_timeout_s,
            )
            for worker_index in range(worker_count)
        ]

    async def _inspect_cluster(self) -> tuple[str, int]:
        try:
            async with AsyncClient(self.entry_urls, self.api_key) as client, asyncio.timeout(2 * QUERY_TIMEOUT_S):
                view = await _fetch_view(client)
                return await client.get_model_id(), sum(pipeline.ready for pipeline in view.pipelines)
        except (ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise UsageError(f"cannot query the cluster: {str(error) or 'timeout'}") from error

    async def _sample_cluster(self) -> None:
        known_pipelines: list[PipelineView] = []
        known_node_ids: set[str] = set()
        async with AsyncClient(self.entry_urls, self.api_key) as client:
            while not self._closed.is_set():
                if self.sample_resources:
                    self.writer.write_record(self.sample_resources())
                with contextlib.suppress(ClientError, TimeoutError):
                    view = await _fetch_view(client)
                    changed = [pipeline for pipeline in view.pipelines if pipeline not in known_pipelines]
                    addresses = {
                        item.node_id: item.address for item in view.members if item.node_id not in known_node_ids
                    }
                    ready_count = sum(pipeline.ready for pipeline in view.pipelines)
                    self.writer.write_record(ClusterSample(time.time(), ready_count, changed, addresses))
                    known_pipelines = view.pipelines
                    known_node_ids.update(addresses)
                await asyncio.sleep(SAMPLE_INTERVAL_S)
        if self.sample_resources:
            self.writer.write_record(self.sample_resources())


async def _fetch_view(client: AsyncClient) -> _ClusterView:
    async with asyncio.timeout(QUERY_TIMEOUT_S):
        return msgspec.json.decode((await client.send_request("GET", "/v1/cluster")).body, type=_ClusterView)

"""One host's part in one run of `compare_hosts.py`: its node or bare stage and its faults, or its share of the load."""

import asyncio
import contextlib
import gzip
import hashlib
import itertools
import os
import shutil
import socket
import subprocess
import sys
import time
import urllib.request
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec
import psutil
from hosts_statuses import StatusClients
from hosts_timetable import CLEANUP_S, Run, list_faults, sleep_until
from prometheus_client.parser import text_string_to_metric_families

from stagewire.api.metrics import METRIC_PREFIX
from stagewire.config import Config, parse_config
from stagewire.errors import UsageError
from stagewire.launcher.local_cluster import SEED_COUNT
from stagewire.launcher.node_process import NodeProcess
from stagewire.launcher.processes import ProcessGroup
from stagewire.testing.history import COMPACT_HISTORY_FILE_NAME, FaultRecord
from stagewire.testing.load import LoadRun
from stagewire.testing.workloads import (
    DECODE_PROMPT_TOKENS,
    STREAMS_PER_PIPELINE,
    Workload,
    WorkloadSpec,
    count_message_tokens,
)

RESULT_FILE_NAME = "result.json.gz"
LOG_FILE_NAME = "events.log.gz"
BARE_PROGRAM_NAME = "bare_chat_ring"
PORTS_PER_RUN, PORT_CYCLE_RUN_COUNT = 3, 20
DRAIN_TIMEOUT_S = 15.0
STUTTER_PERIOD_S, STUTTER_PAUSE_S = 0.5, 0.4
STUTTER_SHARE = 0.8  # Of the spacing between two stutter faults.
LOAD_START_S = 1.0  # The time that a load generator process takes to start.
BARE_REQUESTS_PER_S = 2  # More than one ring completes.
_HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Counters(msgspec.Struct):
    process_cpu_s: float
    machine_busy_s: float
    machine_total_s: float
    machine_steal_s: float
    machine_disk_wait_s: float
    sent_bytes: int
    written_bytes: int
    metrics: dict[str, float] = {}  # Of a stage node, without `METRIC_PREFIX`.


class HostResult(msgspec.Struct):
    run: Run
    host: str
    role: Literal["entry", "client", "stage"]
    counters: list[Counters] = []  # At the two ends of the fault-free window.
    faults: list[FaultRecord] = []
    errors: list[str] = []
    status_counts: dict[str, int] = {}  # Of the `StatusClients`.


def build_node_environment(source):
    environment = {name: value for name, value in os.environ.items() if not name.startswith("STAGEWIRE_")}
    return environment | {"PYTHONPATH": os.pathsep.join([str(Path(source).resolve()), os.environ["PYTHONPATH"]])}


def prepare_programs(runs, data_directory):
    """Build the bare ring, and import each version once, so that no run waits for bytecode compilation."""
    for source, is_bare in {run.options.source: run.is_bare for run in runs}.items():
        if is_bare:
            source_path = Path(__file__).with_name(f"{BARE_PROGRAM_NAME}.c")
            subprocess.run(["cc", "-O2", "-pthread", "-o", data_directory / BARE_PROGRAM_NAME, source_path], check=True)
        elif (Path(source) / "stagewire").is_dir():
            command = [sys.executable, "-c", "import stagewire.cli.entry, stagewire.cli.stage"]
            subprocess.run(command, env=build_node_environment(source), check=True)
        else:
            raise UsageError(f"source={source} has no stagewire directory")


class HostRun:
    def __init__(self, arguments, run, run_index, ranked_hosts, secret):
        self.arguments, self.run = arguments, run
        self.host = arguments.hosts[arguments.host_index]
        self.entry_hosts = arguments.hosts[: arguments.entry_count]
        self.client_hosts = arguments.hosts[arguments.entry_count :][: arguments.client_count]
        self.stage_hosts = ranked_hosts[: run.pipeline_count * run.stage_count]
        self.is_included = self.host in [*self.entry_hosts, *self.client_hosts, *ranked_hosts][: run.host_count]
        self.port = arguments.port + 1 + PORTS_PER_RUN * (run_index % PORT_CYCLE_RUN_COUNT)
        self.http_port, self.metrics_port = self.port + 1, self.port + 2
        self.entry_urls = [f"http://{host}:{self.http_port}" for host in self.entry_hosts]
        self.metrics_host = "127.0.0.1" if arguments.listen_host == "0.0.0.0" else arguments.listen_host
        self.data_directory = arguments.data_directory / run.directory_name
        self.output_directory = arguments.output_directory / run.directory_name
        self.log_path = self.output_directory / "events.log"  # The data directory may lose its unsynced writes.
        self.partial_path = self.output_directory / f"partial-{RESULT_FILE_NAME}"
        # Without a limit, enough spares would form a further pipeline.
        settings = run.options.config | ({"cluster.pipeline_count": run.pipeline_count} if run.options.spares else {})
        settings["model.stage_count"] = run.stage_count
        self.config_text = "".join(f"{key} = {value}\n" for key, value in settings.items())
        self.cluster_key = b64encode(hashlib.sha256(f"cluster/{run.directory_name}/{secret}".encode()).digest())
        self.api_key = hashlib.sha256(f"api/{run.directory_name}/{secret}".encode()).hexdigest()
        self.role = (
            "entry" if self.host in self.entry_hosts else "client" if self.host in self.client_hosts else "stage"
        )
        self.result = HostResult(run, self.host, self.role)
        self.node = None

    def execute(self):
        """Return the errors. An error does not end the later runs."""
        if not self.is_included or (self.run.is_bare and self.role != "stage") or time.time() > self.run.ended_at:
            return []
        if is_rejoining := self.partial_path.exists():
            self.result = msgspec.json.decode(gzip.decompress(self.partial_path.read_bytes()), type=HostResult)
        self.data_directory.mkdir(exist_ok=is_rejoining)
        self.output_directory.mkdir(exist_ok=is_rejoining)
        self.log_path.touch()
        self.save_result()
        joined_at = time.time()
        with ThreadPoolExecutor(2) as pool, contextlib.closing(ProcessGroup()) as self.process_group:
            start = self.prepare_bare_stage() if self.run.is_bare else self.start_node
            sleep_until(self.run.started_at)
            if (delay_s := time.time() - self.run.started_at) > 1 and not is_rejoining:
                self.result.errors.append(f"started {delay_s:.1f} s late")
            loads = list(map(pool.submit, (self.run_load, self.check_statuses))) if self.role == "client" else start()
            for sample_at in (self.run.window_start, self.run.window_end)[len(self.result.counters) :]:
                sleep_until(sample_at)
                self.result.counters.append(self.read_counters())
                self.save_result()
            for fault_at, phase, victims in list_faults(
                self.run, self.entry_hosts, self.stage_hosts, self.arguments.sites
            ):
                if self.host in victims and fault_at > joined_at:
                    sleep_until(fault_at)
                    self.inject_fault(phase)
                    self.save_result()
            sleep_until(self.run.ended_at - CLEANUP_S / 2)
            self.check_exit()
        self.result.errors += [f"load: {load.exception()!r}" for load in loads or () if load.exception()]
        (self.output_directory / LOG_FILE_NAME).write_bytes(gzip.compress(self.log_path.read_bytes(), 6))
        self.log_path.unlink()
        self.save_result()
        self.partial_path.rename(self.output_directory / RESULT_FILE_NAME)
        shutil.rmtree(self.data_directory)
        return self.result.errors

    def save_result(self):
        self.partial_path.write_bytes(gzip.compress(msgspec.json.encode(self.result)))

    def start_process(self, command, **options):
        with self.log_path.open("ab") as log_file:
            process = self.process_group.start_process(
                list(map(str, command)), stdout=log_file, stderr=log_file, **options
            )
        self.node = NodeProcess(None, process, self.log_path)

    def check_exit(self):
        if self.node and not self.node.is_running and not self.node.is_exit_expected:
            self.result.errors.append(self.node.describe_exit())

    def start_node(self):
        options, listen_host = self.run.options, self.arguments.listen_host
        config_path = self.data_directory / "config.toml"
        config_path.write_text(self.config_text)
        command = [sys.executable, "-m", "stagewire", self.role]
        command += ["--listen", f"{listen_host}:{self.port}", "--advertise", f"{self.host}:{self.port}"]
        command += ["--seeds", ",".join(f"{host}:{self.port}" for host in self.entry_hosts[:SEED_COUNT])]
        command += ["--config", config_path]
        if self.arguments.site_count > 1:
            command += ["--site", f"site-{self.arguments.sites[self.host]}"]
        if self.role == "entry":
            command += ["--http", f"{listen_host}:{self.http_port}", "--data-dir", self.data_directory / "entry"]
        else:
            command += ["--metrics", f"{self.metrics_host}:{self.metrics_port}"]
        if options.placement == "pinned" and self.host in self.stage_hosts:
            pipeline, stage_index = divmod(self.stage_hosts.index(self.host), self.run.stage_count)
            command += ["--pipeline", pipeline, "--stage", stage_index]
        keys = {"STAGEWIRE_CLUSTER_KEY": self.cluster_key.decode(), "STAGEWIRE_API_KEYS": self.api_key}
        self.start_process(command, env=build_node_environment(options.source) | keys | options.environment)

    def prepare_bare_stage(self):
        """Return the function that starts it."""
        pipeline, stage_index = divmod(self.stage_hosts.index(self.host), self.run.stage_count)
        successor = self.stage_hosts[pipeline * self.run.stage_count + (stage_index + 1) % self.run.stage_count]
        listen_ip, successor_ip = map(socket.gethostbyname, (self.arguments.listen_host, successor))
        command = [self.arguments.data_directory / BARE_PROGRAM_NAME, stage_index, listen_ip, self.port, successor_ip]
        command += [self.run.load_at, self.run.window_start, self.run.window_end]

        def start_stage():
            lengths_path = self.data_directory / "lengths.txt"
            lengths_path.write_text("" if stage_index else self.format_request_lengths(pipeline))
            with lengths_path.open() as lengths_file:
                self.start_process(command, stdin=lengths_file)

        return start_stage

    def list_workloads(self):
        """Return the share of the load of each client host."""
        stream_count, host_count = STREAMS_PER_PIPELINE * self.run.pipeline_count, len(self.client_hosts)
        return [
            WorkloadSpec(
                name="agent" if self.run.options.conversations else "chat",
                conversation_count=self.run.options.conversations // host_count or None,
                stream_count=len(range(index, stream_count, host_count)),
                seed=self.run.options.seed * host_count + index,
                first_prompt_tokens=DECODE_PROMPT_TOKENS,
            )
            for index in range(host_count)
        ]

    def format_request_lengths(self, pipeline):
        """Return one ring's share of the requests that the load generators would send with this seed."""
        specs, run = self.list_workloads(), self.run
        workloads = [Workload(spec, Config().model) for spec in specs]
        bodies = [
            workload.create_first_request()
            for spec, workload in zip(specs, workloads, strict=True)
            for _ in range(spec.stream_count)
        ]
        request_count = round(BARE_REQUESTS_PER_S * run.pipeline_count * (run.window_end - run.load_at))
        bodies += [item.create_request() for item in itertools.islice(itertools.cycle(workloads), request_count)]
        own_bodies = bodies[pipeline :: run.pipeline_count]
        return "".join(f"{count_message_tokens(body['messages'])} {body['max_tokens']}\n" for body in own_bodies)

    def run_load(self):
        run = self.run
        load = LoadRun(
            self.entry_urls,
            self.list_workloads()[self.client_hosts.index(self.host)],
            self.output_directory / COMPACT_HISTORY_FILE_NAME,
            config=parse_config(self.config_text),
            api_key=self.api_key,
            warmup_s=run.options.warmup,
            worker_count=1,
            is_fault_list_complete=all(phase.kind != "external" for phase in run.phases),
            should_cancel_at_stop=True,
            stop_timeout_s=run.options.stop,
        )
        sleep_until(run.load_at - LOAD_START_S)
        with contextlib.ExitStack() as stack:
            while True:
                try:
                    stack.enter_context(load)
                    break
                except UsageError:  # No entry node answers yet.
                    if time.time() > run.window_start:
                        raise
                    time.sleep(0.2)
            sleep_until(run.load_end)

    def check_statuses(self):
        run = self.run
        if run.options.status_clients:
            clients = StatusClients(self.entry_urls, self.api_key, parse_config(self.config_text), self.host)
            sleep_until(run.window_end)
            asyncio.run(clients.run(run.options.status_clients, run.load_end, run.load_end + run.options.stop))
            self.result.status_counts = {"accepted": len(clients.requests), **clients.counts}
            self.result.errors += clients.violations

    def read_counters(self):
        times = psutil.cpu_times()
        total_s = sum(times) - times.guest - times.guest_nice
        counters = Counters(
            process_cpu_s=self.node.get_cpu_seconds() if self.node else 0.0,
            machine_busy_s=total_s - times.idle - times.iowait,
            machine_total_s=total_s,
            machine_steal_s=times.steal,
            machine_disk_wait_s=times.iowait,
            sent_bytes=max(interface.bytes_sent for interface in psutil.net_io_counters(pernic=True).values()),
            written_bytes=getattr(psutil.disk_io_counters(), "write_bytes", 0),
        )
        if self.role == "stage" and not self.run.is_bare:
            try:
                with _HTTP_OPENER.open(f"http://{self.metrics_host}:{self.metrics_port}/metrics", timeout=2) as reply:
                    families = text_string_to_metric_families(reply.read().decode())
                samples = (sample for family in families for sample in family.samples)
                counters.metrics = {sample.name.removeprefix(METRIC_PREFIX): sample.value for sample in samples}
            except OSError as error:
                self.result.errors.append(f"metrics: {error}")
        return counters

    def inject_fault(self, phase):
        """Return when the fault has ended."""
        self.check_exit()
        labels = [f"{self.host}:{port}" for port in (self.port, self.http_port)]
        self.result.faults.append(fault := FaultRecord(time.time(), phase.kind, labels))
        if phase.kind == "stutter":
            duration_s = STUTTER_SHARE * (phase.end - phase.start) / phase.count
            for index in range(round(duration_s / STUTTER_PERIOD_S)):
                sleep_until(paused_at := fault.time + index * STUTTER_PERIOD_S)
                self.node.pause()
                sleep_until(paused_at + STUTTER_PAUSE_S)
                self.node.resume()
        else:
            if phase.kind == "drain":
                self.node.drain()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.node.process.wait(min(DRAIN_TIMEOUT_S, self.run.load_end - time.time()))
            elif phase.kind in ("kill", "entry-kill"):
                self.node.kill()
            else:
                self.node.pause()
            sleep_until(min(fault.time + self.run.options.restart, self.run.load_end))
            self.node.kill()
            self.start_node()
        fault.ended_at = time.time()

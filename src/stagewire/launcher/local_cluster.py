"""A cluster on this machine, with one process for each node."""

import contextlib
import dataclasses
import os
import random
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from http.client import HTTPException
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import msgspec

from stagewire.config import Config, format_config
from stagewire.errors import UsageError
from stagewire.launcher.event_logs import Event, load_event_logs, select_events
from stagewire.launcher.node_process import Host, NodeProcess, NodeSpec
from stagewire.launcher.processes import PortAllocator, ProcessGroup
from stagewire.membership.records import RELAY_ROLE
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ROLE
from stagewire.transport.keys import generate_cluster_key
from stagewire.transport.sockets import raise_descriptor_limit

Placement = Literal["pinned", "stage", "free"]
DiskState = Literal["same", "old", "empty"]
T = TypeVar("T")

DEFAULT_NODE_COMMAND = (sys.executable, "-m", "stagewire")
SEED_COUNT = 5
_HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class ClusterError(UsageError):
    """A node exited by itself or could not load its stage, or the cluster did not reach a state in time."""


@dataclasses.dataclass(eq=False)
class LocalCluster:
    """`with LocalCluster(...) as cluster` starts the nodes in random order and waits until every pipeline is ready."""

    config: Config = dataclasses.field(default_factory=Config)
    _: dataclasses.KW_ONLY
    pipeline_count: int = 2
    entry_count: int = 3
    spare_count: int = 0
    relay_count: int = 0  # Of nodes that only relay.
    placement: Placement = "pinned"
    sites: Sequence[str] = ("",)  # Assigned in rotation to pipelines, to entry nodes and to spares.
    directory: Path | None = None  # For logs and data. Default: a temporary directory, removed by `stop`.
    http_port: int | None = None  # Of the first entry node; the others count up. Default: free ports.
    api_keys: Sequence[str] = ()
    api_keys_path: Path | None = None  # The file that holds `api_keys`, with their names and limits.
    has_metrics: bool = False
    seed: int | None = None  # Of the start order.
    node_command: Sequence[str] = DEFAULT_NODE_COMMAND
    environment: Mapping[str, str] = dataclasses.field(default_factory=dict)  # Added to that of each node.
    get_node_config: Callable[[NodeSpec], Config] | None = None  # Default: `config` for every node.
    create_host: Callable[[], Host] = Host  # Default: loopback. See `NamespaceNetwork.create_host`.
    prepare_node: Callable[[NodeSpec], None] | None = None  # Runs before each process starts.
    ready_timeout_s: float | None = None  # Default: 2 minutes, or an hour for a model that may download weights.

    def __post_init__(self) -> None:
        self.nodes: list[NodeProcess] = []  # Every process that was started, exited ones too.
        self.cluster_key = generate_cluster_key()
        if self.create_host is not Host and not self.api_keys:
            self.api_keys = (secrets.token_urlsafe(),)  # Without a key, an entry node serves loopback only.
        self._ports = PortAllocator()
        self._exit_stack = contextlib.ExitStack()
        self._entry_directory_count = 0
        self._config_paths: dict[Config, Path] = {}

    def __enter__(self) -> Self:
        try:
            self.start()
            self.wait_until(self._check_start, "the cluster to become ready")
        except BaseException:
            self.stop(timeout_s=0)
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    @property
    def api_key(self) -> str | None:
        return self.api_keys[0] if self.api_keys else None

    @property
    def entries(self) -> list[NodeProcess]:
        return self._select_nodes(ENTRY_ROLE)

    @property
    def stages(self) -> list[NodeProcess]:
        return self._select_nodes(STAGE_ROLE)

    @property
    def relays(self) -> list[NodeProcess]:
        return self._select_nodes(RELAY_ROLE)

    @property
    def entry_urls(self) -> list[str]:
        return sorted(node.url for node in self.entries)

    def describe_shape(self) -> str:
        stage_count = self.config.model.stage_count
        process_count = self.pipeline_count * stage_count + self.entry_count + self.spare_count + self.relay_count
        spares = f", {self.spare_count} spare" if self.spare_count else ""
        stages = f"{self.pipeline_count} x {stage_count} stages"
        return f"{process_count} processes: {stages}{spares}, {self.entry_count} entry nodes"

    def start(self) -> None:
        """Start every node, without waiting for any."""
        raise_descriptor_limit()
        directory = self.directory or self._exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="stagewire-"))
        self.root_directory = Path(directory).resolve()
        self.log_directory = self.root_directory / "logs"
        try:
            self.log_directory.mkdir(parents=True, exist_ok=True)
            self.config_path = self._write_config(self.config)
        except OSError as error:
            raise UsageError(f"cannot write to {self.root_directory}: {error.strerror}") from error
        self._earlier_log_count = len(list(self.log_directory.iterdir()))
        self._exit_stack.callback(self._ports.close)
        self.process_group = self._exit_stack.enter_context(contextlib.closing(ProcessGroup()))
        specs = self._create_initial_specs()
        seeds = [spec.address for spec in specs[:SEED_COUNT]]
        random.Random(self.seed).shuffle(specs)
        for spec in specs:
            self.start_node(spec, seeds=seeds)

    def stop(self, timeout_s: float = 3.0) -> None:
        """Send SIGTERM so that nodes complete their logs, and SIGKILL after `timeout_s`."""
        with self._exit_stack, contextlib.suppress(subprocess.TimeoutExpired):
            for node in self.nodes:
                if node.is_running:
                    node.drain()
                    node.resume()
            deadline = time.monotonic() + timeout_s
            for node in self.nodes:
                node.process.wait(max(0.0, deadline - time.monotonic()))

    def create_stage_spec(
        self, stage_index: int | None = None, pipeline: int | None = None, site: str = ""
    ) -> NodeSpec:
        return self._assign_addresses(
            NodeSpec(STAGE_ROLE, Host(), "", site=site, stage_index=stage_index, pipeline=pipeline)
        )

    def create_entry_spec(self, site: str = "", http_port: int | None = None) -> NodeSpec:
        data_directory = self.root_directory / f"entry-{self._entry_directory_count}"
        self._entry_directory_count += 1
        spec = NodeSpec(ENTRY_ROLE, Host(), "", site=site, data_directory=data_directory)
        return self._assign_addresses(spec, http_port)

    def start_node(
        self, spec: NodeSpec, *, seeds: Sequence[str] | None = None, config: Config | None = None
    ) -> NodeProcess:
        """Start a process. By default its seeds are running nodes."""
        config = config or (self.get_node_config(spec) if self.get_node_config else self.config)
        seeds = seeds or [node.spec.address for node in (self.entries + self.stages)[:SEED_COUNT]] or [spec.address]
        environment = {name: value for name, value in os.environ.items() if not name.startswith("STAGEWIRE_")}
        environment |= {"OPENBLAS_NUM_THREADS": "1", "STAGEWIRE_CLUSTER_KEY": self.cluster_key}
        environment["STATE_DIRECTORY"] = str(self.root_directory / "state")
        if self.api_keys_path:
            environment["STAGEWIRE_API_KEYS_FILE"] = str(self.api_keys_path.absolute())
        elif self.api_keys:
            environment["STAGEWIRE_API_KEYS"] = ",".join(self.api_keys)
        if self.prepare_node:
            self.prepare_node(spec)
        log_path = self.log_directory / f"{spec.role}-{self._earlier_log_count + len(self.nodes)}.log"
        with log_path.open("wb") as log_file:
            process = self.process_group.start_process(
                [
                    *spec.host.command_prefix,
                    *self.node_command,
                    *spec.build_arguments(),
                    *("--seeds", ",".join(seeds)),
                    *(() if spec.role == RELAY_ROLE else ("--config", str(self._write_config(config)))),
                ],
                env={**environment, **self.environment},
                stdout=log_file,
                stderr=log_file,
            )
        self.nodes.append(node := NodeProcess(spec, process, log_path))
        return node

    def restart_node(self, node: NodeProcess, *, disk: DiskState = "same", is_same_address: bool = True) -> NodeProcess:
        """Kill `node` if it runs, and start its replacement. An old disk is the one that `snapshot_disk` saved."""
        node.kill()
        if (data_directory := node.spec.data_directory) and disk != "same":
            shutil.rmtree(data_directory)
            if disk == "old":
                shutil.copytree(data_directory.with_suffix(".snapshot"), data_directory)
        return self.start_node(node.spec if is_same_address else self._assign_addresses(node.spec))

    def snapshot_disk(self, node: NodeProcess) -> None:
        """Copy an entry node's data directory as a crash would leave it. The node is paused meanwhile."""
        assert node.spec.data_directory is not None, "a stage node has no disk"
        snapshot_directory = node.spec.data_directory.with_suffix(".snapshot")
        shutil.rmtree(snapshot_directory, ignore_errors=True)
        with contextlib.ExitStack() as stack:
            if node.is_running and not node.is_paused:
                node.pause()
                stack.callback(node.resume)
                os.waitpid(node.process.pid, os.WUNTRACED)
            shutil.copytree(node.spec.data_directory, snapshot_directory)

    def fetch_json(self, entry: NodeProcess, path: str, timeout_s: float = 2.0) -> Any:
        """Return the body of a GET, or None unless `entry` answers 200."""
        if entry.node_id is None:  # Until it has started, its port may belong to another program.
            return None
        headers = {"Authorization": f"Bearer {self.api_key}"} if self.api_key else {}
        request = urllib.request.Request(entry.url + path, headers=headers)
        try:
            with _HTTP_OPENER.open(request, timeout=timeout_s) as response:
                return msgspec.json.decode(response.read())
        except (OSError, HTTPException, msgspec.DecodeError):
            return None

    def get_ready_pipelines(self, entry: NodeProcess | None = None) -> dict[int, list[NodeProcess]]:
        """Return the processes of each pipeline that `entry` (default: any) reports ready and that all still run."""
        entry = entry or next((node for node in self.entries if not node.is_paused), None)
        view = self.fetch_json(entry, "/v1/cluster") if entry else None
        if not view:
            return {}
        nodes = {node.node_id: node for node in self.stages if node.node_id and not node.is_paused}
        return {
            pipeline["pipeline"]: [nodes[node_id] for node_id in pipeline["stages"]]
            for pipeline in view["pipelines"]
            if pipeline["ready"] and all(node_id in nodes for node_id in pipeline["stages"])
        }

    def list_used_relays(self) -> list[NodeProcess]:
        """Return the running nodes of any role that a live member has chosen as a relay."""
        views = (self.fetch_json(entry, "/v1/cluster") for entry in self.entries if not entry.is_paused)
        members = [each for each in next(filter(None, views), {"members": []})["members"] if each["status"] == "alive"]
        relay_ids = {node_id for member in members for node_id in member["route"]["relay_ids"]}
        return [node for node in (*self.relays, *self.stages, *self.entries) if node.node_id in relay_ids]

    def find_stage(self, pipeline: int, stage_index: int) -> NodeProcess:
        """Wait until `pipeline` is ready, and return the holder of one of its stages."""
        return self.wait_until(lambda: self.get_ready_pipelines().get(pipeline), f"pipeline {pipeline}")[stage_index]

    def is_ready(self, pipeline_count: int | None = None) -> bool:
        """Whether every unpaused entry node is healthy and sees `pipeline_count` (default: all) pipelines ready."""
        if pipeline_count is None:
            pipeline_count = min(self.pipeline_count, self.config.cluster.pipeline_count or self.pipeline_count)
        entries = [entry for entry in self.entries if not entry.is_paused]
        path = "/health" if len(entries) > 1 and pipeline_count else "/live"
        return all(
            self.fetch_json(entry, path) is not None and len(self.get_ready_pipelines(entry)) >= pipeline_count
            for entry in entries
        )

    def wait_until_ready(self, pipeline_count: int | None = None, timeout_s: float | None = None) -> None:
        self.wait_until(lambda: self.is_ready(pipeline_count), "the cluster to become ready", timeout_s)

    def wait_until(self, get_value: Callable[[], T | None], description: str, timeout_s: float | None = None) -> T:
        """Poll until `get_value` returns a true value. Raise `ClusterError` on timeout or if a node exits by itself."""
        if timeout_s is None:
            timeout_s = self.ready_timeout_s or (120.0 if self.config.model.backend == "synthetic" else 3600.0)
        deadline = time.monotonic() + timeout_s
        while True:
            value = get_value()
            if exits := self.find_unexpected_exits():  # Also after success, since `get_value` may skip an exited node.
                raise ClusterError(exits[0])
            if value:
                return value
            if time.monotonic() > deadline:
                raise ClusterError(f"timed out after {timeout_s:g} s waiting for {description}")
            time.sleep(0.05 + len(self.nodes) / 2000)

    def find_unexpected_exits(self) -> list[str]:
        return [node.describe_exit() for node in self.nodes if not node.is_running and not node.is_exit_expected]

    def read_events(self) -> list[Event]:
        return load_event_logs(node.log_path for node in self.nodes)

    def get_cpu_seconds(self) -> float:
        return sum(node.get_cpu_seconds() for node in self.nodes)

    def _check_start(self) -> bool:
        """Return `is_ready()`. Raise `ClusterError` after a failed load, which the node would retry for ever."""
        if self.is_ready():
            return True
        if failures := select_events(self.read_events(), "model_load_failed"):
            raise ClusterError(f"stage {failures[0]['stage']} could not be loaded: {failures[0]['error']}")
        return False

    def _write_config(self, config: Config) -> Path:
        """Default values are omitted, so that the nodes of an older release accept the file."""
        if config not in self._config_paths:
            default_lines = {line for line in format_config(Config()).split("\n") if " = " in line}
            default_lines.remove('backend = "synthetic"')  # `model.name` is refused without it.
            lines = [line for line in format_config(config).split("\n") if line not in default_lines]
            suffix = f"-{len(self._config_paths)}" if self._config_paths else ""
            path = self._config_paths[config] = self.root_directory / f"node-config{suffix}.toml"
            path.write_text("\n".join(lines), encoding="utf-8")
        return self._config_paths[config]

    def _select_nodes(self, role: str) -> list[NodeProcess]:
        return [node for node in self.nodes if node.spec.role == role and node.is_running and not node.is_exit_expected]

    def _assign_addresses(self, spec: NodeSpec, http_port: int | None = None) -> NodeSpec:
        host = self.create_host()

        def allocate_address(port: int | None = None) -> str:
            return f"{host.ip_address}:{port or self._ports.allocate_port()}"

        return dataclasses.replace(
            spec,
            host=host,
            address=allocate_address(),
            metrics_address=allocate_address() if self.has_metrics else None,
            http_address=allocate_address(http_port) if spec.role == ENTRY_ROLE else None,
        )

    def _create_initial_specs(self) -> list[NodeSpec]:
        def get_site(index: int) -> str:
            return self.sites[index % len(self.sites)]

        specs = [
            self.create_entry_spec(get_site(index), self.http_port + index if self.http_port else None)
            for index in range(self.entry_count)
        ]
        specs += [
            self.create_stage_spec(
                None if self.placement == "free" else stage_index,
                pipeline if self.placement == "pinned" else None,
                get_site(pipeline),
            )
            for pipeline in range(self.pipeline_count)
            for stage_index in range(self.config.model.stage_count)
        ]
        specs += [self._assign_addresses(NodeSpec(RELAY_ROLE, Host(), "")) for _ in range(self.relay_count)]
        return specs + [self.create_stage_spec(site=get_site(index)) for index in range(self.spare_count)]

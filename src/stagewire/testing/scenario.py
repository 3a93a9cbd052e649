"""A local cluster under recorded load: the base of `stagewire chaos` and of scenario scripts."""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.launcher.event_logs import Event, load_event_logs
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.testing.backend_faults import BackendFaults
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.faults import FaultInjector
from stagewire.testing.hidden_stages import HiddenStages
from stagewire.testing.history import HISTORY_FILE_NAME, Hardware, History, ResourceSample, load_history
from stagewire.testing.load import LoadRun
from stagewire.testing.namespace_network import RELAY_LINK, NamespaceNetwork
from stagewire.testing.roofline import measure_local_hardware
from stagewire.testing.workloads import WorkloadSpec


@dataclass
class Scenario:
    cluster: LocalCluster
    injector: FaultInjector

    @contextlib.contextmanager
    def run_load(
        self, workload: WorkloadSpec, *, hardware: Hardware | None = None, **load_options: Any
    ) -> Iterator[LoadRun]:
        """Send `workload` during the block, and save the history with every fault of `injector`. Use it once.

        `load_options` are fields of `LoadRun`.
        """
        cluster = self.cluster
        with LoadRun(
            cluster.entry_urls,
            workload,
            cluster.root_directory / HISTORY_FILE_NAME,
            config=cluster.config,
            api_key=cluster.api_key,
            hardware=hardware or measure_local_hardware(cluster.config.model),
            is_fault_list_complete=True,
            sample_resources=self._sample_resources,
            **load_options,
        ) as load:
            try:
                yield load
            finally:
                for record in self.injector.records:
                    load.writer.write_record(record)

    def _sample_resources(self) -> ResourceSample:
        return ResourceSample(
            time.time(),
            self.cluster.get_cpu_seconds(),
            max((node.get_rss_bytes() for node in self.cluster.stages), default=0),
            max((node.get_rss_bytes() for node in self.cluster.entries), default=0),
        )


@contextlib.contextmanager
def open_scenario(
    output_directory: Path,
    config: Config,
    *,
    has_network: bool = False,
    has_faulty_backend: bool = False,
    outbound_only_share: float = 0.0,
    outbound_only_link: LinkConditions = RELAY_LINK,
    **cluster_options: Any,
) -> Iterator[Scenario]:
    """Start a `LocalCluster`.

    With `has_network`, which needs root, each node has its own network namespace. With `has_faulty_backend`, the stages
    run the synthetic model on a thread, through a backend that can raise and hang. `outbound_only_share` of the
    stages have no inbound port and a slow link, which needs `has_network`.
    """
    if (output_directory / HISTORY_FILE_NAME).exists():
        raise UsageError(f"{output_directory} already holds a run; choose another output directory")
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(NamespaceNetwork()) if has_network else None
        if network:
            cluster_options["create_host"] = network.create_host
        cluster = LocalCluster(config, directory=output_directory, **cluster_options)
        backend_faults = BackendFaults(cluster) if has_faulty_backend else None
        injector = FaultInjector(cluster, network, backend_faults)
        hidden_stages = None
        if outbound_only_share:
            hidden_stages = HiddenStages(cluster, injector.network, outbound_only_share, outbound_only_link)
        stack.enter_context(cluster)
        if hidden_stages:
            injector.record_fault("delay", hidden_stages.list_nodes())
        yield Scenario(cluster, injector)


def load_results(output_directory: Path) -> tuple[History, list[Event]]:
    """Return the arguments of `build_report` and `verify_promises` for a finished scenario."""
    return load_history([output_directory / HISTORY_FILE_NAME]), load_event_logs([output_directory / "logs"])

"""Install `faulty_backend` in the stages of a local cluster, and switch its faults."""

import os
import shutil
from pathlib import Path

from msgspec.structs import replace

from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.node_process import NodeProcess
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.testing import faulty_backend

_MODULE_NAME = "stagewire_faulty_backend"


class BackendFaults:
    """Create it before `cluster` starts."""

    def __init__(self, cluster: LocalCluster) -> None:
        assert cluster.directory is not None
        if (backend := cluster.config.model.backend) != "synthetic":
            raise UsageError(f'faults in the model need model.backend = "synthetic", not {backend!r}')
        self._directory = cluster.directory.resolve() / "backend"
        try:
            self._directory.mkdir(parents=True, exist_ok=True)
            shutil.copy(faulty_backend.__file__, self._directory / f"{_MODULE_NAME}.py")
        except OSError as error:
            raise UsageError(f"cannot write to {self._directory}: {error.strerror}") from error
        search_paths = [{**os.environ, **cluster.environment}.get("PYTHONPATH"), str(self._directory)]
        cluster.environment = {**cluster.environment, "PYTHONPATH": os.pathsep.join(filter(None, search_paths))}
        stage_config = _select_backend(cluster.config, faulty_backend.FaultyBackend)
        cluster.get_node_config = lambda spec: stage_config if spec.role == STAGE_ROLE else cluster.config
        self._compute = cluster.config.compute
        self.hanging_load_config = _select_backend(cluster.config, faulty_backend.HangingLoadBackend)

    def fail_forward(self, node: NodeProcess, max_position_count: int = 0) -> None:
        """Make `forward` raise for every sequence that exceeds `max_position_count`."""
        self._write_fault(node, f"{faulty_backend.FAIL} {max_position_count}")

    def hang_forward(self, node: NodeProcess) -> None:
        self._write_fault(node, faulty_backend.HANG)

    def slow_forward(self, node: NodeProcess, factor: float) -> None:
        """Make `forward` take `factor` times the configured delays."""
        delays_ms = self._compute.batch_delay_ms, self._compute.delay_ms, self._compute.prefill_delay_ms
        self._write_fault(node, " ".join([faulty_backend.SLOW, *(str(factor * delay / 1000) for delay in delays_ms)]))

    def clear_fault(self, node: NodeProcess) -> None:
        self._write_fault(node, "")

    def _write_fault(self, node: NodeProcess, content: str) -> None:
        temporary_path = Path(self._directory, "next")
        temporary_path.write_text(content)
        temporary_path.replace(self._directory / str(node.process.pid))


def _select_backend(config: Config, backend_type: type) -> Config:
    return replace(config, model=replace(config.model, backend=f"{_MODULE_NAME}:{backend_type.__name__}"))

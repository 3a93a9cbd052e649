"""The synthetic model, with faults that another process switches on by writing a file named after this process's id.

`BackendFaults` copies this file into a run's directory, so that the nodes of any release can import it. It therefore
depends only on the names that every release has, and passes the arguments of `forward` through.
"""

import os
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from stagewire.model.synthetic import SyntheticBackend, SyntheticStage

HANG = "hang"  # Any other content of the file is a number: `forward` raises for a sequence with more positions.
_POLL_INTERVAL_S = 0.01
_CONTROL_PATH = str(Path(__file__).with_name(str(os.getpid())))


class FaultyStage(SyntheticStage):
    def forward(self, caches: Any, *arguments: Any) -> None:
        while (fault := _read_fault()) == HANG:
            time.sleep(_POLL_INTERVAL_S)
        super().forward(caches, *arguments)
        if fault and any(cache.row_count > int(fault) for cache in _list_caches(caches)):
            raise RuntimeError(f"injected failure of a sequence with more than {fault} positions")


class FaultyBackend(SyntheticBackend):
    is_blocking = True  # The event loop must keep answering heartbeats while `forward` hangs.

    def load_stage(self, stage_index: int) -> SyntheticStage:
        return FaultyStage(self._config, stage_index)


class HangingLoadBackend(FaultyBackend):
    def load_stage(self, stage_index: int) -> SyntheticStage:
        threading.Event().wait()
        raise AssertionError("unreachable")


def _list_caches(caches: Any) -> Sequence[Any]:
    return caches if isinstance(caches, Sequence) else [caches]  # Release 0.2.0 passes a single cache.


def _read_fault() -> str:
    if not os.access(_CONTROL_PATH, os.F_OK):
        return ""
    return Path(_CONTROL_PATH).read_text()

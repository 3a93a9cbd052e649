"""The synthetic model, with faults that another process switches on by writing a file named after this process's id.

`BackendFaults` copies this file into a run's directory, so that the nodes of any release can import it. It therefore
depends only on the names that every release has, and passes the arguments of `forward` through.
"""

import operator
import os
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from stagewire.model.synthetic import SyntheticBackend, SyntheticStage

# The file holds one of these words, then its numbers.
HANG = "hang"
FAIL = "fail"  # `forward` raises for a sequence with more than this many positions.
SLOW = "slow"  # `forward` takes these seconds for each sequence, each token and each prompt position.
_POLL_INTERVAL_S = 0.01
_CONTROL_PATH = str(Path(__file__).with_name(str(os.getpid())))


class FaultyStage(SyntheticStage):
    def forward(self, caches: Any, *arguments: Any) -> None:
        while (fault := _read_fault()) == HANG:
            time.sleep(_POLL_INTERVAL_S)
        kind, *values = fault.split(" ")
        started_at, initial_counts = time.monotonic(), _list_row_counts(caches)
        super().forward(caches, *arguments)
        if kind == FAIL and max(_list_row_counts(caches)) > int(values[0]):
            raise RuntimeError(f"injected failure of a sequence with more than {values[0]} positions")
        if kind == SLOW:
            sequence_s, token_s, position_s = map(float, values)
            counts = map(operator.sub, _list_row_counts(caches), initial_counts)
            duration_s = sum(sequence_s + (token_s if count == 1 else count * position_s) for count in counts)
            time.sleep(max(0.0, started_at + duration_s - time.monotonic()))


class FaultyBackend(SyntheticBackend):
    is_blocking = True  # The event loop must keep answering heartbeats while `forward` hangs.

    def load_stage(self, stage_index: int) -> SyntheticStage:
        return FaultyStage(self._config, stage_index)


class HangingLoadBackend(FaultyBackend):
    def load_stage(self, stage_index: int) -> SyntheticStage:
        threading.Event().wait()
        raise AssertionError("unreachable")


def _list_row_counts(caches: Any) -> list[int]:
    """Release 0.2.0 passes a single cache."""
    return [cache.row_count for cache in (caches if isinstance(caches, Sequence) else [caches])]


def _read_fault() -> str:
    if not os.access(_CONTROL_PATH, os.F_OK):
        return ""
    return Path(_CONTROL_PATH).read_text()

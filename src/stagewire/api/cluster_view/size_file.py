"""Keeps the expected size of the cluster in the data directory, for a restart of all entry nodes."""

import contextlib
import threading
from pathlib import Path

import msgspec

from stagewire.api.cluster_view.capacity import PEAK_RETENTION_S, Peak
from stagewire.entry.size_setting import DeclaredSize

SIZE_FILE_NAME = "cluster-size.json"
SAVE_INTERVAL_S = 600.0  # While no count changes.


class SavedSize(msgspec.Struct):
    saved_at: float  # Unix seconds.
    peaks: dict[str, Peak]  # By role.
    declared: DeclaredSize = DeclaredSize()

    def get_current_peaks(self, unix_time: float) -> dict[str, Peak]:
        elapsed_s = max(0.0, unix_time - self.saved_at)
        peaks = {role: Peak(peak.count, peak.age_s + elapsed_s) for role, peak in self.peaks.items()}
        return {role: peak for role, peak in peaks.items() if peak.age_s <= PEAK_RETENTION_S}


class SizeFile:
    """A failure of the disk is ignored here, because the request log reports it and the peers have the same counts."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / SIZE_FILE_NAME
        self._saved_size = SavedSize(0.0, {})
        self._writer: threading.Thread | None = None

    def load_size(self) -> SavedSize | None:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=SavedSize)
        except (OSError, UnicodeError, msgspec.DecodeError):
            return None

    def save_size(self, size: SavedSize) -> None:
        """Write `size` if it is due, in a daemon thread: a hung disk must block neither the event loop nor an exit."""
        counts, saved_counts = ([peak.count for peak in item.peaks.values()] for item in (size, self._saved_size))
        has_changed = counts != saved_counts or size.declared != self._saved_size.declared
        is_due = has_changed or abs(size.saved_at - self._saved_size.saved_at) >= SAVE_INTERVAL_S
        if is_due and not (self._writer and self._writer.is_alive()):
            self._writer = threading.Thread(target=self._write_size, args=[size], name="size-file", daemon=True)
            self._writer.start()

    def _write_size(self, size: SavedSize) -> None:
        temporary_path = self._path.with_suffix(".tmp")
        with contextlib.suppress(OSError):
            temporary_path.touch(mode=0o600)
            temporary_path.write_bytes(msgspec.json.encode(size))
            temporary_path.replace(self._path)
            self._saved_size = size

"""A file in tmpfs, which outlasts a process but neither a reboot nor the move of a data directory."""

import os
from contextlib import suppress
from pathlib import Path

MARKER_FILESYSTEM = Path("/dev/shm")
MARKER_BYTES = 64


class MarkerFile:
    """Without a private file in `MARKER_FILESYSTEM`, it stays empty, and every start counts as a reboot."""

    def __init__(self, directory_descriptor: int) -> None:
        self._descriptor: int | None = None
        directory_status = os.fstat(directory_descriptor)
        directory = MARKER_FILESYSTEM / f"stagewire-{os.geteuid()}"
        with suppress(OSError):
            directory.mkdir(0o700, exist_ok=True)
            if (status := directory.lstat()).st_uid == os.geteuid() and not status.st_mode & 0o077:
                path = directory / f"{directory_status.st_dev}-{directory_status.st_ino}"
                self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)

    def read_marker(self) -> bytes:
        return b"" if self._descriptor is None else os.pread(self._descriptor, MARKER_BYTES, 0).rstrip()

    def write_marker(self, marker: bytes) -> None:
        """Only the first write allocates memory, so a full tmpfs leaves no outdated marker."""
        if self._descriptor is not None:
            with suppress(OSError):
                os.pwrite(self._descriptor, marker.ljust(MARKER_BYTES), 0)

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)

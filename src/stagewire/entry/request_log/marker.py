"""A file in tmpfs, which outlasts a process but neither a reboot nor the move of a data directory."""

import os
from contextlib import suppress
from pathlib import Path

MARKER_FILESYSTEM = Path("/dev/shm")
MARKER_BYTES = 64


def get_marker_path(directory_status: os.stat_result, user_id: int) -> Path:
    return MARKER_FILESYSTEM / f"stagewire-{user_id}" / f"{directory_status.st_dev}-{directory_status.st_ino}"


def check_private_directory(directory: Path, user_id: int) -> None:
    if (status := directory.lstat()).st_uid != user_id or status.st_mode & 0o077:
        raise PermissionError(f"{directory} is not private to user {user_id}")


class MarkerFile:
    """Without a private file in `MARKER_FILESYSTEM`, it stays empty, and every start counts as a reboot."""

    def __init__(self, directory_descriptor: int) -> None:
        self._descriptor: int | None = None
        with suppress(OSError):
            path = get_marker_path(os.fstat(directory_descriptor), os.geteuid())
            path.parent.mkdir(0o700, exist_ok=True)
            check_private_directory(path.parent, os.geteuid())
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

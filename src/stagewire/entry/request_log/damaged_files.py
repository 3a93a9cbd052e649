"""The files `requests.sqlite3.damaged-N`, each of which is a database that a reset has replaced."""

import os
import re
import time
from contextlib import suppress
from pathlib import Path

WRITE_CHUNK_BYTES = 2**20


def rename_database(database_path: Path) -> Path:
    damaged_path = f"{database_path}.damaged-{time.time_ns()}"
    for suffix in ("-wal", ""):
        with suppress(FileNotFoundError):
            os.rename(f"{database_path}{suffix}", damaged_path + suffix)
    return Path(damaged_path)


def list_names(database_path: Path) -> list[str]:
    pattern = re.compile(rf"{re.escape(database_path.name)}\.damaged-\d+(-wal)?")
    return sorted(filter(pattern.fullmatch, os.listdir(database_path.parent)))


def erase_file(path: Path) -> None:
    """Overwrite the file with zeroes, as far as the disk allows, and delete it. A hard link keeps its content."""
    with suppress(OSError), open(os.open(path, os.O_WRONLY | os.O_NOFOLLOW), "wb") as file:
        if (status := os.fstat(file.fileno())).st_nlink == 1:
            for offset in range(0, status.st_size, WRITE_CHUNK_BYTES):
                file.write(bytes(min(WRITE_CHUNK_BYTES, status.st_size - offset)))
            file.flush()
            os.fsync(file.fileno())
    path.unlink(missing_ok=True)

"""Empties the write-ahead log, so that neither it nor the database file keeps deleted content.

`PRAGMA secure_delete` zeroes a deleted row, but not the copies that SQLite left in the unallocated space of other
pages when it moved the row. The offsets are those of https://www.sqlite.org/fileformat2.html.
"""

import os
import sqlite3
import struct
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from stagewire.errors import UsageError

_WAL_HEADER_BYTES = 32
_FRAME_HEADER_BYTES = 24  # It starts with the page number.
_APPLICATION_ID = slice(68, 72)  # In the first page.
_LEGACY_APPLICATION_ID = 0x53574C47
_LEAF_HEADER = struct.Struct(">BxxHHx")  # Page type, cell count, offset of the cell content.
_TABLE_LEAF_TYPE = 0x0D
# Overflow and freelist pages start with a page number, which in a larger database could look like that type.
MAX_PAGE_COUNT = (_TABLE_LEAF_TYPE << 24) - 1


class WriteAheadLog:
    """Every checkpoint must go through `truncate`, which learns from the log which pages have changed.

    Each durable commit records `generation`, which is one more than that of the database file that it builds on.
    """

    def __init__(self, connection: sqlite3.Connection, database_descriptor: int, path: Path) -> None:
        self._connection = connection
        self._database_descriptor = database_descriptor
        self._path = path
        (self.generation,) = connection.execute("PRAGMA application_id").fetchone()
        (self._page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
        connection.executescript(f"PRAGMA wal_autocheckpoint = 0; PRAGMA max_page_count = {MAX_PAGE_COUNT}")

    def get_size_bytes(self) -> int:
        try:
            return self._path.stat().st_size
        except FileNotFoundError:
            return 0

    def truncate(self) -> None:
        """Call this between transactions. After a crash at any point, the next call repeats the work."""
        if self.get_size_bytes():
            self._run_checkpoint()
        self.generation = _read_generation(self._database_descriptor) + 1

    def _run_checkpoint(self) -> None:
        self._connection.execute("PRAGMA wal_checkpoint(FULL)").fetchall()
        if page_numbers := self._find_pages_with_residue():
            for page_number in page_numbers:
                offset = (page_number - 1) * self._page_bytes
                if residue := _find_residue(memoryview(os.pread(self._database_descriptor, self._page_bytes, offset))):
                    os.pwrite(self._database_descriptor, bytes(len(residue)), offset + residue.start)
            self._connection.execute("PRAGMA shrink_memory")  # A cached page would bring its residue back.
            os.fsync(self._database_descriptor)
        self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    def _find_pages_with_residue(self) -> set[int]:
        return {number for number, page in _read_frames(self._path, self._page_bytes) if _find_residue(page)} - {0}


def check_wal_generation(database_descriptor: int, path: Path) -> None:
    """Raise `UsageError` if the log at `path` and the database file are a checkpoint apart.

    SQLite would combine the two without an error, even if it only opened and closed them.
    """
    if not path.exists() or not (page_bytes := int.from_bytes(os.pread(database_descriptor, 2, 16))):
        return
    generation = _read_generation(database_descriptor)
    values = [_get_generation(page) for number, page in _read_frames(path, page_bytes) if number == 1]
    # SQLite discards a damaged frame, so a generation counts only if a second frame, if any, has it too.
    wal_generation = max((value for value, count in Counter(values).items() if count >= min(len(values), 2)), default=0)
    is_newer = wal_generation > generation + 1
    if is_newer or (wal_generation and max(values) < generation):
        raise UsageError(
            f"{path} is {'newer' if is_newer else 'older'} than the database beside it, "
            "as in a file-by-file copy of a running node; "
            "restore a consistent backup, or use an empty --data-dir, which other entry nodes fill"
        )


def _read_generation(database_descriptor: int) -> int:
    return _get_generation(os.pread(database_descriptor, _APPLICATION_ID.stop, 0))


def _get_generation(first_page: bytes | memoryview) -> int:
    """Return 0 for the constant that releases without generations wrote."""
    return int.from_bytes(first_page[_APPLICATION_ID]) % _LEGACY_APPLICATION_ID


def _read_frames(path: Path, page_bytes: int) -> Iterator[tuple[int, memoryview]]:
    """Yield the page number and the page of each frame."""
    data, frame_bytes = memoryview(path.read_bytes()), _FRAME_HEADER_BYTES + page_bytes
    for offset in range(_WAL_HEADER_BYTES, len(data) - frame_bytes + 1, frame_bytes):
        yield int.from_bytes(data[offset : offset + 4]), data[offset + _FRAME_HEADER_BYTES : offset + frame_bytes]


def _find_residue(page: memoryview) -> range:
    """Return the unallocated space of a table's leaf page unless it is all zeroes, and otherwise an empty range."""
    if page and page[0] == _TABLE_LEAF_TYPE:
        _, cell_count, stop = _LEAF_HEADER.unpack_from(page)
        start, stop = _LEAF_HEADER.size + 2 * cell_count, min(stop, len(page))
        if start < stop and page[start:stop].tobytes() != bytes(stop - start):
            return range(start, stop)
    return range(0)

"""Empties the write-ahead log, so that neither it nor the database file keeps deleted content.

`PRAGMA secure_delete` zeroes a deleted row, but not the copies that SQLite left in the unallocated space of other
pages when it moved the row. The offsets are those of https://www.sqlite.org/fileformat2.html.
"""

import os
import sqlite3
import struct
from pathlib import Path

_WAL_HEADER_BYTES = 32
_FRAME_HEADER_BYTES = 24  # It starts with the page number.
_LEAF_HEADER = struct.Struct(">BxxHHx")  # Page type, cell count, offset of the cell content.
_TABLE_LEAF_TYPE = 0x0D
# Overflow and freelist pages start with a page number, which in a larger database could look like that type.
MAX_PAGE_COUNT = (_TABLE_LEAF_TYPE << 24) - 1


class WriteAheadLog:
    """Every checkpoint must go through `truncate`, which learns from the log which pages have changed."""

    def __init__(self, connection: sqlite3.Connection, database_descriptor: int, path: Path) -> None:
        self._connection = connection
        self._database_descriptor = database_descriptor
        self._path = path
        (self._page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
        connection.executescript(f"PRAGMA wal_autocheckpoint = 0; PRAGMA max_page_count = {MAX_PAGE_COUNT}")

    def get_size_bytes(self) -> int:
        try:
            return self._path.stat().st_size
        except FileNotFoundError:
            return 0

    def truncate(self) -> None:
        """Call this between transactions. After a crash at any point, the next call repeats the work."""
        if not self.get_size_bytes():
            return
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
        data, frame_bytes = memoryview(self._path.read_bytes()), _FRAME_HEADER_BYTES + self._page_bytes
        return {
            int.from_bytes(data[offset : offset + 4])
            for offset in range(_WAL_HEADER_BYTES, len(data) - frame_bytes + 1, frame_bytes)
            if _find_residue(data[offset + _FRAME_HEADER_BYTES : offset + frame_bytes])
        } - {0}


def _find_residue(page: memoryview) -> range:
    """Return the unallocated space of a table's leaf page unless it is all zeroes, and otherwise an empty range."""
    if page and page[0] == _TABLE_LEAF_TYPE:
        _, cell_count, stop = _LEAF_HEADER.unpack_from(page)
        start, stop = _LEAF_HEADER.size + 2 * cell_count, min(stop, len(page))
        if start < stop and page[start:stop].tobytes() != bytes(stop - start):
            return range(start, stop)
    return range(0)

"""Empties the write-ahead log, so that neither it nor the database file keeps deleted content.

`PRAGMA secure_delete` zeroes a deleted row, but not the copies that SQLite left in the unallocated space of other
pages when it moved the row. The offsets are those of https://www.sqlite.org/fileformat2.html.
"""

import os
import sqlite3
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from stagewire.errors import UsageError

_WAL_HEADER = struct.Struct(">I4xI4xQII")  # Magic number, page size, salt, checksum.
_FRAME_HEADER = struct.Struct(">IIQII")  # Page number, page count in a commit's last frame, salt, checksum.
_DATABASE_MAGIC = b"SQLite format 3\0"
_APPLICATION_ID = slice(68, 72)  # In the first page.
_LEGACY_APPLICATION_ID = 0x53574C47  # Of releases that did not number their commits.
_LEAF_HEADER = struct.Struct(">BxxHHx")  # Page type, cell count, offset of the cell content.
_TABLE_LEAF_TYPE = 0x0D
# Overflow and freelist pages start with a page number, which in a larger database could look like that type.
MAX_PAGE_COUNT = (_TABLE_LEAF_TYPE << 24) - 1


class WriteAheadLog:
    """Every checkpoint must go through `truncate`, which learns from the log which pages have changed.

    Each commit must write `next_commit_number` to `PRAGMA application_id`, and then call `record_commit`.
    """

    def __init__(self, connection: sqlite3.Connection, database_descriptor: int, path: Path) -> None:
        self._connection = connection
        self._database_descriptor = database_descriptor
        self._path = path
        self.next_commit_number = _get_next_number(connection.execute("PRAGMA application_id").fetchone()[0])
        (self._page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
        connection.executescript(f"PRAGMA wal_autocheckpoint = 0; PRAGMA max_page_count = {MAX_PAGE_COUNT}")

    def record_commit(self) -> None:
        self.next_commit_number = _get_next_number(self.next_commit_number)

    def get_size_bytes(self) -> int:
        try:
            return self._path.stat().st_size
        except FileNotFoundError:
            return 0

    def truncate(self, kept_bytes: int = 0) -> None:
        """Call this between transactions. After a crash at any point, the next call repeats the work.

        The file keeps its first `kept_bytes`, as zeroes, unless its filesystem needs free space to overwrite them.
        """
        data = self._path.read_bytes() if self.get_size_bytes() else b""
        if data == bytes(len(data)):
            return
        is_busy, _, _ = self._connection.execute("PRAGMA wal_checkpoint(RESTART)").fetchall()[0]
        if page_numbers := self._find_pages_with_residue(data):
            for page_number in page_numbers:
                offset = (page_number - 1) * self._page_bytes
                if residue := _find_residue(memoryview(os.pread(self._database_descriptor, self._page_bytes, offset))):
                    os.pwrite(self._database_descriptor, bytes(len(residue)), offset + residue.start)
            self._connection.execute("PRAGMA shrink_memory")  # A cached page would bring its residue back.
            os.fsync(self._database_descriptor)
        if kept_bytes and not is_busy:  # The next commit then writes a new header.
            with suppress(OSError):
                return self._write_zeroes(min(len(data.rstrip(b"\0")), kept_bytes), kept_bytes)
        self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    def _write_zeroes(self, byte_count: int, kept_bytes: int) -> None:
        """The header goes first, because recovery would replay the start of a partly overwritten log."""
        with self._path.open("r+b") as file:
            for count in (_WAL_HEADER.size, byte_count):
                file.seek(0)
                file.write(bytes(count))
                file.flush()
                os.fsync(file.fileno())
            if os.fstat(file.fileno()).st_size > kept_bytes:
                file.truncate(kept_bytes)

    def _find_pages_with_residue(self, data: bytes) -> set[int]:
        frames = _split_frames(memoryview(data), self._page_bytes)
        return {_FRAME_HEADER.unpack(header)[0] for header, page in frames if _find_residue(page)} - {0}


def check_wal_continuity(database_descriptor: int, path: Path) -> None:
    """Raise `UsageError` unless the log at `path` has the database file's last commit, its successor, or no commit.

    SQLite would combine the two without an error, even if it only opened and closed them.
    """
    header = os.pread(database_descriptor, _APPLICATION_ID.stop, 0)
    if not path.exists() or not header.startswith(_DATABASE_MAGIC):  # SQLite restores a torn page from the log.
        return
    database_number, wal_number = int.from_bytes(header[_APPLICATION_ID]), None
    for wal_number in _read_commit_numbers(memoryview(path.read_bytes())):
        if wal_number in (database_number, _get_next_number(database_number), _LEGACY_APPLICATION_ID):
            return
    if wal_number is not None:
        is_newer = wal_number > _get_next_number(database_number)
        raise UsageError(
            f"{path} is {'newer' if is_newer else 'older'} than the database beside it, "
            "as in a file-by-file copy of a running node; "
            "restore a consistent backup, or use an empty --data-dir, which other entry nodes fill"
        )


def _get_next_number(commit_number: int) -> int:
    """The numbers wrap before they reach `_LEGACY_APPLICATION_ID`, which counts as 0."""
    return (commit_number + 1) % _LEGACY_APPLICATION_ID


def _read_commit_numbers(data: memoryview) -> Iterator[int]:
    """Yield the numbers of the commits that SQLite recovers: those that end before the first invalid frame."""
    if len(data) < _WAL_HEADER.size:
        return
    magic, page_bytes, salt, *expected = _WAL_HEADER.unpack_from(data)
    word_format = ">II" if magic & 1 else "<II"
    if (checksum := _extend_checksum([0, 0], data[: _WAL_HEADER.size - 8], word_format)) != expected:
        return
    commit_number = None
    for header, page in _split_frames(data, page_bytes):
        page_number, committed_page_count, frame_salt, *expected = _FRAME_HEADER.unpack(header)
        checksum = _extend_checksum(_extend_checksum(checksum, header[:8], word_format), page, word_format)
        if (frame_salt, checksum) != (salt, expected):
            return
        if page_number == 1:
            commit_number = int.from_bytes(page[_APPLICATION_ID])
        if committed_page_count and commit_number is not None:
            yield commit_number


def _extend_checksum(checksum: list[int], data: memoryview, word_format: str) -> list[int]:
    first, second = checksum
    for even_word, odd_word in struct.iter_unpack(word_format, data):
        first = (first + even_word + second) & 0xFFFFFFFF
        second = (second + odd_word + first) & 0xFFFFFFFF
    return [first, second]


def _split_frames(data: memoryview, page_bytes: int) -> Iterator[tuple[memoryview, memoryview]]:
    """Yield the header and the page of each frame of a log."""
    frame_bytes = _FRAME_HEADER.size + page_bytes
    for offset in range(_WAL_HEADER.size, len(data) - frame_bytes + 1, frame_bytes):
        yield data[offset : offset + _FRAME_HEADER.size], data[offset + _FRAME_HEADER.size : offset + frame_bytes]


def _find_residue(page: memoryview) -> range:
    """Return the unallocated space of a table's leaf page unless it is all zeroes, and otherwise an empty range."""
    if page and page[0] == _TABLE_LEAF_TYPE:
        _, cell_count, stop = _LEAF_HEADER.unpack_from(page)
        start, stop = _LEAF_HEADER.size + 2 * cell_count, min(stop, len(page))
        if start < stop and page[start:stop].tobytes() != bytes(stop - start):
            return range(start, stop)
    return range(0)

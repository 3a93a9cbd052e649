"""Hashes model files. One pass gives a file's digest and a checksum for each chunk, which verifies later reads."""

import hashlib
import re
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np
from xxhash import xxh3_64_digest

from stagewire.errors import UsageError
from stagewire.model.llama.architecture import Array
from stagewire.model.llama.load_monitor import current_monitor
from stagewire.model.llama.records import CHECKSUM_BYTES

DIGEST_PATTERN = re.compile("[0-9a-f]{40}|[0-9a-f]{64}")  # The id of a Git blob, or a SHA-256.
CHUNK_BYTES = 2**18
_GIT_BLOB_ID_LENGTH = 40


class DamagedFileError(UsageError):
    """A file differs from the checksums that were computed from it earlier."""


class FileChecksums(msgspec.Struct, frozen=True):
    digest: str
    size: int
    mtime_ns: int
    ctime_ns: int
    inode: int
    chunks: bytes  # The checksum of each `CHUNK_BYTES`.
    # If False, they may be those of another file, from which the file was copied. Release 0.5.0 did not record it.
    is_hashed: bool | None = None


class FileDigests:
    """Skips a file whose metadata has not changed since it was hashed. Methods raise `OSError`."""

    def __init__(self) -> None:
        self._checksums: dict[tuple[object, ...], FileChecksums] = {}

    def clear_cache(self) -> None:
        self._checksums = {}

    def has_digest(self, path: Path, digest: str) -> bool:
        return self.compute_checksums(path, like_digest=digest).digest == digest

    def compute_digest(self, path: Path, *, is_git_blob: bool = False) -> str:
        return self.compute_checksums(path, like_digest="0" * _GIT_BLOB_ID_LENGTH * is_git_blob).digest

    def compute_checksums(self, path: Path, *, like_digest: str = "") -> FileChecksums:
        """The digest is a SHA-256, unless `like_digest` is the id of a Git blob."""
        status, cache, monitor = path.stat(), self._checksums, current_monitor.get()
        is_git_blob = len(like_digest) == _GIT_BLOB_ID_LENGTH
        key = path, is_git_blob, status.st_ino, status.st_size, status.st_ctime_ns
        if key not in cache:
            header = b"blob %d\0" % status.st_size
            hasher = hashlib.sha1(header, usedforsecurity=False) if is_git_blob else hashlib.sha256()
            chunks, buffer = bytearray(), memoryview(bytearray(CHUNK_BYTES))
            monitor.add_bytes("verifying", total_bytes=status.st_size)
            with path.open("rb") as file:
                while byte_count := file.readinto(buffer):
                    monitor.check_superseded()
                    hasher.update(buffer[:byte_count])
                    chunks += xxh3_64_digest(buffer[:byte_count])
                    monitor.add_bytes("verifying", finished_bytes=byte_count)
            metadata = status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino
            cache[key] = FileChecksums(hasher.hexdigest(), *metadata, bytes(chunks), is_hashed=True)
        return cache[key]


class VerifiedFile:
    """Returns only bytes that belong to the digest of `checksums`. Any thread may read, and gets `UsageError`."""

    def __init__(self, path: Path, checksums: FileChecksums) -> None:
        self.size = checksums.size
        self.path = path
        self._chunks = checksums.chunks

    def read_bytes(self, offset: int, byte_count: int) -> Array:
        if offset + byte_count > self.size:
            raise UsageError(f"{self.path} is truncated: it has {self.size} bytes, expected {offset + byte_count}")
        first_chunk, skipped_bytes = divmod(offset, CHUNK_BYTES)
        stop = min(-(-(offset + byte_count) // CHUNK_BYTES) * CHUNK_BYTES, self.size)
        buffer = np.empty(stop - first_chunk * CHUNK_BYTES, np.uint8)
        try:
            data = buffer.data[: self.read_chunks(first_chunk * CHUNK_BYTES, buffer.data)]
        except OSError as error:
            raise DamagedFileError(f"cannot read {self.path}: {error.strerror}") from error
        for index, start in enumerate(range(0, len(buffer), CHUNK_BYTES), first_chunk):
            expected_checksum = self._chunks[index * CHECKSUM_BYTES : (index + 1) * CHECKSUM_BYTES]
            if xxh3_64_digest(data[start : start + CHUNK_BYTES]) != expected_checksum:
                raise DamagedFileError(
                    f"{self.path} changed after the model fingerprint was computed, near byte {index * CHUNK_BYTES}: "
                    "restore the file. If it is another model, delete any *.stagewire-manifest beside it and restart"
                )
        return buffer[skipped_bytes : skipped_bytes + byte_count]

    def iterate_chunks(self, start: int = 0, byte_count: int = sys.maxsize) -> Iterator[bytes]:
        """Yield each chunk that has one of the `byte_count` bytes from `start`."""
        for offset in range(start - start % CHUNK_BYTES, min(self.size, start + byte_count), CHUNK_BYTES):
            yield self.read_bytes(offset, min(CHUNK_BYTES, self.size - offset)).tobytes()

    def prefetch_ranges(self, byte_ranges: Iterable[range]) -> None:
        """Announce the later reads."""

    def read_chunks(self, offset: int, buffer: memoryview) -> int:
        """Return the number of unverified bytes that were read into `buffer`."""
        with self.path.open("rb") as file:
            file.seek(offset)
            return file.readinto(buffer)

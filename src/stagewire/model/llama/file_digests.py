"""Hashes model files. One pass gives a file's digest and a checksum for each chunk, which verifies later reads."""

import hashlib
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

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
            cache[key] = FileChecksums(hasher.hexdigest(), *metadata, bytes(chunks))
        return cache[key]


class WeightFile(Protocol):
    size: int

    def read_bytes(self, offset: int, byte_count: int) -> Array:
        """Any thread may call this. It raises `UsageError`."""


class VerifiedFile:
    """A `WeightFile` that returns only bytes that belong to the digest of `checksums`."""

    def __init__(self, path: Path, checksums: FileChecksums) -> None:
        self.size = checksums.size
        self._path = path
        self._chunks = checksums.chunks

    def read_bytes(self, offset: int, byte_count: int) -> Array:
        if offset + byte_count > self.size:
            raise UsageError(f"{self._path} is truncated: it has {self.size} bytes, expected {offset + byte_count}")
        first_chunk, skipped_bytes = divmod(offset, CHUNK_BYTES)
        stop = min(-(-(offset + byte_count) // CHUNK_BYTES) * CHUNK_BYTES, self.size)
        buffer = np.empty(stop - first_chunk * CHUNK_BYTES, np.uint8)
        try:
            with self._path.open("rb") as file:
                file.seek(first_chunk * CHUNK_BYTES)
                for index, start in enumerate(range(0, len(buffer), CHUNK_BYTES), first_chunk):
                    chunk = buffer.data[start : start + CHUNK_BYTES]
                    expected_checksum = self._chunks[index * CHECKSUM_BYTES : (index + 1) * CHECKSUM_BYTES]
                    if file.readinto(chunk) < len(chunk) or xxh3_64_digest(chunk) != expected_checksum:
                        raise DamagedFileError(
                            f"{self._path} changed after the model fingerprint was computed, at byte "
                            f"{index * CHUNK_BYTES}: restore the file, or restart the process if it is another model"
                        )
        except OSError as error:
            raise DamagedFileError(f"cannot read {self._path}: {error.strerror}") from error
        return buffer[skipped_bytes : skipped_bytes + byte_count]


def iterate_chunks(file: WeightFile) -> Iterator[bytes]:
    for offset in range(0, file.size, CHUNK_BYTES):
        yield file.read_bytes(offset, min(CHUNK_BYTES, file.size - offset)).tobytes()

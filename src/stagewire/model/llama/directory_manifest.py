"""Keeps the checksums of a directory's weights, so that one process hashes them once, and no other."""

import contextlib
import hashlib
import os
import time
from collections.abc import Collection, Iterator
from pathlib import Path

import filelock

from stagewire.errors import UsageError
from stagewire.model.llama.file_digests import FileChecksums, FileDigests
from stagewire.model.llama.load_monitor import map_parallel
from stagewire.model.llama.records import get_user_cache_directory, read_record, write_record

Manifest = dict[str, FileChecksums]  # By file name.

_TIMESTAMP_RESOLUTION_NS = 2 * 10**9  # Of the coarsest file system. A write within it may leave the same timestamp.
_MIN_HASH_BYTES_PER_S = 10**8  # The holder of the lock is paused if it is slower.


def load_manifest(directory: Path, manifest_name: str, file_names: Collection[str], *, is_complete: bool) -> Manifest:
    """Return the checksums of `file_names`. A file is hashed unless a manifest has it with the same metadata.

    If the directory is not complete, a manifest that matches all of `file_names` also stands in for the absent files.
    """
    path_hash = hashlib.sha256(bytes(directory.resolve() / manifest_name)).hexdigest()[:32]
    paths = directory / manifest_name, get_user_cache_directory() / "manifests" / path_hash
    try:
        statuses = {name: (directory / name).stat() for name in file_names}
    except OSError as error:
        raise UsageError(f"cannot read {error.filename}: {error.strerror}") from error

    def find_recorded() -> Manifest:
        recorded: Manifest = {}
        for path in paths:
            manifest = read_record(path, Manifest) or {}
            matches = {
                name: manifest[name]
                for name, status in statuses.items()
                if name in manifest and _is_unchanged(manifest[name], status, may_be_copy=path == paths[0])
            }
            if manifest and len(matches) == len(statuses):
                return matches if is_complete else manifest
            recorded |= matches
        return recorded

    if (manifest := find_recorded()).keys() >= statuses.keys():
        return manifest
    total_bytes = sum(status.st_size for status in statuses.values())
    with _lock_manifest(paths[1].with_suffix(".lock"), total_bytes / _MIN_HASH_BYTES_PER_S):
        manifest = find_recorded()
        if missing_names := sorted(statuses.keys() - manifest.keys()):
            is_stable = _wait_for_timestamps([statuses[name].st_mtime_ns for name in missing_names], total_bytes)
            checksums = map_parallel(_compute_checksums, [directory / name for name in missing_names])
            manifest |= dict(zip(missing_names, checksums, strict=True))
            if is_stable and not (is_complete and write_record(paths[0], manifest)):
                write_record(paths[1], manifest)
    return manifest


def _is_unchanged(checksums: FileChecksums, status: os.stat_result, *, may_be_copy: bool) -> bool:
    """A program can set the modification time, but not the change time. A copy keeps only the former."""
    has_same_change_time = checksums.ctime_ns == status.st_ctime_ns or (
        may_be_copy and checksums.inode != status.st_ino
    )
    return has_same_change_time and (checksums.size, checksums.mtime_ns) == (status.st_size, status.st_mtime_ns)


def _wait_for_timestamps(mtimes_ns: list[int], total_bytes: int) -> bool:
    """Return whether each later write changes a timestamp. Wait for that, unless hashing again is quicker."""
    ages_ns = [age_ns for mtime_ns in mtimes_ns if (age_ns := time.time_ns() - mtime_ns) > -_TIMESTAMP_RESOLUTION_NS]
    delay_s = max(0, _TIMESTAMP_RESOLUTION_NS - min(ages_ns, default=_TIMESTAMP_RESOLUTION_NS)) / 1e9
    if delay_s > total_bytes / _MIN_HASH_BYTES_PER_S:
        return False
    time.sleep(delay_s)
    return True


def _compute_checksums(path: Path) -> FileChecksums:
    try:
        return FileDigests().compute_checksums(path)
    except OSError as error:
        raise UsageError(f"cannot read {path}: {error.strerror}") from error


@contextlib.contextmanager
def _lock_manifest(lock_path: Path, timeout_s: float) -> Iterator[None]:
    """While one process of this machine hashes, the others wait for its manifest."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError, NotImplementedError):  # A timeout is an `OSError`.
            lock_path.parent.mkdir(parents=True, exist_ok=True)
            stack.enter_context(filelock.FileLock(lock_path).acquire(timeout_s))
        yield

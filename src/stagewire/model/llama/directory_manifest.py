"""Keeps the checksums of a directory's weights, so that one process hashes them once, and no other."""

import contextlib
import hashlib
import os
import time
from collections.abc import Collection, Iterator
from pathlib import Path

import filelock
from msgspec.structs import replace

from stagewire.errors import UsageError
from stagewire.model.llama.file_digests import CHUNK_BYTES, FileChecksums, FileDigests, VerifiedFile
from stagewire.model.llama.load_monitor import map_parallel
from stagewire.model.llama.records import get_user_cache_directory, read_record, write_record

Manifest = dict[str, FileChecksums]  # By file name.

SAMPLE_COUNT = 64  # Of the chunks of a copied file, when this machine first sees it.
_TIMESTAMP_RESOLUTION_NS = 2 * 10**9  # Of the coarsest file system. A write within it may leave the same timestamp.
_MIN_HASH_BYTES_PER_S = 10**8  # The holder of the lock is paused if it is slower.


def load_manifest(directory: Path, manifest_name: str, file_names: Collection[str], *, is_complete: bool) -> Manifest:
    """Return the checksums of `file_names`. One manifest is beside them, and one has what this machine has seen there.

    If the directory is not complete, a manifest that agrees with `file_names` also stands in for the absent files.
    """
    path_hash = hashlib.sha256(bytes(directory.resolve() / manifest_name)).hexdigest()[:32]
    shared_path, local_path = directory / manifest_name, get_user_cache_directory() / "manifests" / path_hash
    try:
        statuses = {name: (directory / name).stat() for name in file_names}
    except OSError as error:
        raise UsageError(f"cannot read {error.filename}: {error.strerror}") from error

    def find_recorded() -> Manifest:
        shared, local = (read_record(path, Manifest) or {} for path in (shared_path, local_path))
        found = {
            name: checksums
            for name, status in statuses.items()
            if (checksums := _select_checksums(directory / name, status, shared.get(name), local.get(name)))
        }
        if len(found) < len(statuses):
            return found
        if any(local.get(name) != checksums for name, checksums in found.items()):
            write_record(local_path, found)
        for manifest in () if is_complete else (shared, local):
            if manifest and all(name in manifest and manifest[name].digest == found[name].digest for name in found):
                return manifest | found
        return found

    if (manifest := find_recorded()).keys() >= statuses.keys():
        return manifest
    total_bytes = sum(status.st_size for status in statuses.values())
    with _lock_manifest(local_path.with_suffix(".lock"), total_bytes / _MIN_HASH_BYTES_PER_S):
        manifest = find_recorded()
        if missing_names := sorted(statuses.keys() - manifest.keys()):
            is_stable = _wait_for_timestamps([statuses[name].st_mtime_ns for name in missing_names], total_bytes)
            checksums = map_parallel(_compute_checksums, [directory / name for name in missing_names])
            manifest |= dict(zip(missing_names, checksums, strict=True))
            if is_stable:
                for path in (local_path, shared_path) if is_complete else (local_path,):
                    write_record(path, manifest)
    return find_recorded() | manifest if not is_complete else manifest


def _select_checksums(
    path: Path, status: os.stat_result, shared: FileChecksums | None, local: FileChecksums | None
) -> FileChecksums | None:
    """A copy keeps the size and the modification time, but so may another file. Neither keeps the change time."""
    local, shared = (
        item if item and (item.size, item.mtime_ns) == (status.st_size, status.st_mtime_ns) else None
        for item in (local, shared)
    )
    if local and not local.is_hashed and (shared is None or shared.digest != local.digest):
        local = None  # The manifest from which it was copied has been deleted or replaced.
    if shared and shared.is_hashed is None and shared.inode == status.st_ino and not (local and local.is_hashed):
        return None  # Hashing the original once keeps it from counting as a copy.
    for checksums in (local, shared):
        if checksums and (checksums.inode, checksums.ctime_ns) == (status.st_ino, status.st_ctime_ns):
            return checksums
    has_changed = local is not None or (shared is not None and shared.inode == status.st_ino)
    if shared is None or has_changed or not _has_sampled_chunks(path, shared):
        return None
    return replace(shared, inode=status.st_ino, ctime_ns=status.st_ctime_ns, is_hashed=False)


def _has_sampled_chunks(path: Path, checksums: FileChecksums) -> bool:
    """The original may have been replaced before it was copied. A load verifies every chunk that it reads."""
    file = VerifiedFile(path, checksums)
    try:
        for offset in range(0, file.size, max(CHUNK_BYTES, -(-file.size // SAMPLE_COUNT))):
            file.read_bytes(offset, 1)
    except UsageError:
        return False
    return True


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

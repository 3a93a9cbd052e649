"""Keeps packed weights on disk, one file for each stage: the length of the index, and then all parts."""

import contextlib
import fcntl
import hashlib
import itertools
import os
import shutil
from pathlib import Path
from typing import BinaryIO

from stagewire.model.llama.load_monitor import current_monitor, map_parallel
from stagewire.model.llama.packed_weights import INDEX_PART, PackedWeights
from stagewire.model.llama.records import get_user_cache_directory

DEFAULT_DISK_SHARE = 1 / 2  # Of the space that is free or in the cache.
_SUFFIX = ".packed"
_LENGTH_BYTES = 8
_MAX_INDEX_BYTES = 2**28
_GROUP_PARTS = 32  # They are read in one call, and written before a sync, so another program's fsync waits for little.


class WeightCache:
    """Nothing is trusted: a file that is damaged, or was packed for another CPU or by other code, costs only time."""

    def __init__(self, directory: str | None, max_mib: float | None) -> None:
        self._directory = Path(directory) if directory else get_user_cache_directory() / "weights"
        self._max_bytes = None if max_mib is None else max_mib * 2**20

    def read_weights(self, name: str, weights: PackedWeights) -> None:
        """Store the intact parts in `weights`."""
        if self._max_bytes == 0:
            return
        path, monitor = self._get_path(name), current_monitor.get()
        with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
            index_bytes = int.from_bytes(file.read(_LENGTH_BYTES), "little")
            if index_bytes > _MAX_INDEX_BYTES or not weights.store_part(INDEX_PART, file.read(index_bytes)):
                return
            offsets = list(itertools.accumulate(map(len, weights.parts), initial=_LENGTH_BYTES))

            def read_group(first_index: int) -> None:
                parts = weights.parts[first_index : first_index + _GROUP_PARTS]
                monitor.add_bytes("reading", finished_bytes=os.preadv(file.fileno(), parts, offsets[first_index]))

            monitor.begin_phase("reading", offsets[-1])
            map_parallel(read_group, range(INDEX_PART + 1, len(weights.parts), _GROUP_PARTS))
            map_parallel(weights.verify_part, weights.list_missing_parts())
            os.utime(path)

    def write_weights(self, name: str, weights: PackedWeights) -> None:
        """Raise `OSError` if there is no room. Of several processes with the same file, one writes it."""
        if self._max_bytes == 0:
            return
        path = self._get_path(name)
        self._directory.mkdir(parents=True, exist_ok=True)
        # The name is fixed, so the next writer reuses what a killed one has left.
        temporary_path = path.with_suffix(f".partial{_SUFFIX}")
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return
            try:
                path.unlink(missing_ok=True)
                file.truncate(0)
                self._reserve_space(file, _LENGTH_BYTES + sum(map(len, weights.parts)), temporary_path)
                file.write(len(weights.parts[INDEX_PART]).to_bytes(_LENGTH_BYTES, "little"))
                for index, part in enumerate(weights.parts, 1):
                    current_monitor.get().check_superseded()
                    file.write(part)
                    if index % _GROUP_PARTS == 0:
                        os.fsync(file)
                file.flush()
                temporary_path.replace(path)
            finally:
                temporary_path.unlink(missing_ok=True)

    def _reserve_space(self, file: BinaryIO, byte_count: int, own_path: Path) -> None:
        """Delete the least recently used files until `byte_count` more fit."""
        files = []
        for path in set(self._directory.glob(f"*{_SUFFIX}")) - {own_path}:
            with contextlib.suppress(FileNotFoundError):
                files.append(((status := path.stat()).st_mtime, status.st_size, path))
        used_bytes = sum(size for _, size, _ in files)
        available_bytes = used_bytes + shutil.disk_usage(self._directory).free
        max_bytes = min(self._max_bytes or available_bytes * DEFAULT_DISK_SHARE, available_bytes)
        if byte_count > max_bytes:
            raise OSError(f"the stage has {byte_count} bytes, but {self._directory} has room for {max_bytes:.0f}")
        for _, size, path in sorted(files):
            if used_bytes + byte_count > max_bytes:
                path.unlink(missing_ok=True)
                used_bytes -= size
        file.truncate(byte_count)  # Other writers count it from now on.

    def _get_path(self, name: str) -> Path:
        return self._directory / (hashlib.sha256(name.encode()).hexdigest()[:32] + _SUFFIX)

"""Downloads only the chunks of a file that a stage reads."""

import contextlib
import itertools
import os
import tempfile
import weakref
from collections.abc import Callable, Generator, Iterable
from pathlib import Path

from stagewire.errors import UsageError
from stagewire.model.llama.file_digests import CHUNK_BYTES, DamagedFileError, FileChecksums, VerifiedFile
from stagewire.model.llama.hub_retries import retry_hub_operation
from stagewire.model.llama.load_monitor import current_monitor, map_parallel

CONNECTION_COUNT = 4
_MAX_REQUEST_CHUNKS = 2**26 // CHUNK_BYTES  # The Hub limits the number of requests.
_ATTEMPT_COUNT = 3

StreamRange = Callable[[range], Generator[bytes, None, None]]


class PartialFile(VerifiedFile):
    """Keeps the chunks in a sparse file without a name. Every failure raises `DamagedFileError`."""

    def __init__(self, path: Path, checksums: FileChecksums, stream_range: StreamRange, directory: Path) -> None:
        super().__init__(path, checksums)
        self._stream_range = stream_range
        self._stored_chunks: set[int] = set()
        try:
            self._file = tempfile.TemporaryFile(dir=directory if os.access(directory, os.W_OK) else None)  # noqa: SIM115
        except OSError as error:
            raise DamagedFileError(f"cannot create a file for parts of {path}: {error.strerror}") from error
        weakref.finalize(self, self._file.close)

    def prefetch_ranges(self, byte_ranges: Iterable[range]) -> None:
        chunks = {
            chunk for item in byte_ranges for chunk in range(item.start // CHUNK_BYTES, -(-item.stop // CHUNK_BYTES))
        }
        requests: list[range] = []
        for _, group in itertools.groupby(
            enumerate(sorted(chunks - self._stored_chunks)), lambda pair: pair[1] - pair[0]
        ):
            run = [chunk for _, chunk in group]
            starts = range(run[0], run[-1] + 1, _MAX_REQUEST_CHUNKS)
            requests += [range(start, min(start + _MAX_REQUEST_CHUNKS, run[-1] + 1)) for start in starts]
        if requests:
            current_monitor.get().add_bytes("downloading", total_bytes=sum(map(len, map(self._get_bytes, requests))))
            map_parallel(self._download_chunks, requests, CONNECTION_COUNT)

    def read_chunks(self, offset: int, buffer: memoryview) -> int:
        self.prefetch_ranges([range(offset, offset + len(buffer))])
        return os.preadv(self._file.fileno(), [buffer], offset)

    def _get_bytes(self, chunks: range) -> range:
        return range(chunks.start * CHUNK_BYTES, min(chunks.stop * CHUNK_BYTES, self.size))

    def _download_chunks(self, chunks: range) -> None:
        missing_bytes, monitor, cause = self._get_bytes(chunks), current_monitor.get(), "the response ended early"

        def download_rest() -> None:
            nonlocal missing_bytes
            with contextlib.closing(self._stream_range(missing_bytes)) as stream:
                for data in stream:
                    monitor.check_superseded()
                    byte_count = os.pwrite(self._file.fileno(), data[: len(missing_bytes)], missing_bytes.start)
                    missing_bytes = missing_bytes[byte_count:]
                    monitor.add_bytes("downloading", finished_bytes=byte_count)
                    if byte_count < len(data):
                        break

        for _ in range(_ATTEMPT_COUNT):
            try:
                retry_hub_operation(f"download a range of {self.path.name}", download_rest)
            except (UsageError, OSError) as error:
                cause = str(error)
            if not missing_bytes:
                self._stored_chunks.update(chunks)
                return
        raise DamagedFileError(f"cannot download a range of {self.path.name}: {cause}")

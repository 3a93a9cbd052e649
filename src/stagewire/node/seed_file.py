"""Keeps the addresses of the entry nodes and relays on disk, for a restart after all configured seeds have gone."""

import contextlib
import os
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
import xxhash

from stagewire.errors import UsageError
from stagewire.transport.address import parse_address
from stagewire.transport.interface import Address, EventLog


def get_default_state_directory(environ: Mapping[str, str] = os.environ) -> Path:
    """Return systemd's `StateDirectory`, or else the user's state directory."""
    if directories := environ.get("STATE_DIRECTORY"):
        return Path(directories.partition(":")[0])
    return Path(environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "stagewire")


class SeedFile:
    """Its name depends on `seeds`, so a node that is started for another cluster does not rejoin the old one."""

    def __init__(self, directory: Path, seeds: Sequence[Address], log: EventLog) -> None:
        self._path = directory / f"seeds-{xxhash.xxh3_64_hexdigest(','.join(sorted(seeds)).encode())}.json"
        self._seeds = set(seeds)
        self._log = log
        self._saved_addresses: list[Address] = []
        self._writer: threading.Thread | None = None

    def load_addresses(self) -> list[Address]:
        with contextlib.suppress(OSError, UnicodeError, msgspec.DecodeError, UsageError):
            addresses = msgspec.json.decode(self._path.read_bytes(), type=list[Address])
            self._saved_addresses = [address for address in addresses if parse_address(address)]
        return self._saved_addresses

    def save_addresses(self, addresses: Sequence[Address]) -> None:
        """Write in a daemon thread: a hung disk must block neither the event loop nor an exit."""
        addresses = sorted(set(addresses) - self._seeds)
        if addresses and addresses != self._saved_addresses and not (self._writer and self._writer.is_alive()):
            self._saved_addresses = addresses
            self._writer = threading.Thread(target=self._write_file, args=[addresses], name="seed-file", daemon=True)
            self._writer.start()

    def _write_file(self, addresses: list[Address]) -> None:
        temporary_path = self._path.with_suffix(f".{os.getpid()}.tmp")  # The nodes of one machine share the file.
        try:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            temporary_path.write_bytes(msgspec.json.encode(addresses))
            temporary_path.replace(self._path)
        except OSError as error:
            self._log.write_event("seeds_not_saved", path=str(self._path), detail=error.strerror)

"""Small records that a load leaves on disk for later ones. A damaged or unwritable record costs only time."""

import contextlib
import os
import secrets
from pathlib import Path
from typing import TypeVar

import msgspec
from xxhash import xxh3_64_digest

CHECKSUM_BYTES = 8  # Of XXH3, which detects damage at ten times the speed of SHA-256.

_Record = TypeVar("_Record")


def get_user_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "stagewire")


def encode_record(record: object) -> bytes:
    content = msgspec.msgpack.encode(record)
    return xxh3_64_digest(content) + content


def decode_record(data: bytes, record_type: type[_Record]) -> _Record | None:
    """Return None if `data` is damaged, or has another type."""
    content = memoryview(data)[CHECKSUM_BYTES:]
    with contextlib.suppress(msgspec.DecodeError):
        if xxh3_64_digest(content) == data[:CHECKSUM_BYTES]:
            return msgspec.msgpack.decode(content, type=record_type)
    return None


def read_record(path: Path, record_type: type[_Record]) -> _Record | None:
    try:
        return decode_record(path.read_bytes(), record_type)
    except OSError:
        return None


def write_record(path: Path, record: object) -> bool:
    """Return False if the disk is full or read-only."""
    try:
        replace_file(path, encode_record(record))
    except OSError:
        return False
    return True


def replace_file(path: Path, content: bytes) -> None:
    """Write atomically, with the mode that the umask gives. The `tempfile` module's files are private."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(f".{secrets.token_hex(8)}")
    try:
        temporary_path.write_bytes(content)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)

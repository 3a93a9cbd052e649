"""Copies a data directory. A running node has SQLite's exclusive lock, so it is asked, through a Unix socket."""

import asyncio
import os
import shutil
import sqlite3
import tempfile
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stagewire.entry.request_log import integrity, log_schema
from stagewire.entry.request_log.disk import (
    DATABASE_NAME,
    CorruptionError,
    DirectoryInUseError,
    DiskError,
    SqliteDisk,
    convert_error,
    decode_text,
    open_disk,
    sync_path,
)
from stagewire.entry.request_log.disk_space import MAX_CHECKPOINT_BYTES
from stagewire.entry.request_log.marker import check_private_directory, get_marker_path
from stagewire.entry.request_log.migration import old_rows
from stagewire.entry.request_log.store import STATE_KEY, StoreState
from stagewire.errors import UsageError

STORE_MARGIN_BYTES = 2 * MAX_CHECKPOINT_BYTES  # With less free space, a store on that filesystem stops accepting.
PROGRESS_TIMEOUT_S = 60.0
PROGRESS_INTERVAL_S = 1.0


class BackupError(Exception):
    """The copy failed, and nothing of it remains."""


@asynccontextmanager
async def serve_backups(
    disk: SqliteDisk, data_directory: Path, handle_damage: Callable[[], None] = lambda: None
) -> AsyncIterator[None]:
    """A request is a path and a zero byte. The reply is an error message, or null, in JSON.

    An empty path reports that a copy was damaged, and gets no reply.
    """

    async def answer_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.IncompleteReadError, asyncio.LimitOverrunError):
            if not (encoded_path := (await reader.readuntil(b"\0"))[:-1]):
                handle_damage()
                return
            target_path = Path(os.fsdecode(encoded_path)).absolute()
            copy = asyncio.create_task(disk.copy_database(target_path))
            disconnection = asyncio.create_task(reader.read())
            try:
                await asyncio.wait([copy, disconnection], return_when=asyncio.FIRST_COMPLETED)
                if copy.done():
                    writer.write(msgspec.json.encode(str(error) if (error := copy.exception()) else None))
            finally:
                copy.cancel()
                disconnection.cancel()

    async with AsyncExitStack() as cleanup:
        with suppress(OSError):  # Without the socket, only a stopped node can be copied.
            socket_path = _get_socket_path(data_directory, os.geteuid())
            cleanup.callback((await asyncio.start_unix_server(answer_request, socket_path)).close)
            cleanup.callback(socket_path.unlink, missing_ok=True)
        yield


async def create_backup(data_directory: Path, destination: Path) -> int:
    """Create the data directory `destination`, and return its size in bytes. Raise `UsageError` or `BackupError`."""
    try:
        source_status = (data_directory / DATABASE_NAME).stat()
    except (FileNotFoundError, NotADirectoryError):
        reason = f"has no {DATABASE_NAME}" if data_directory.exists() else "does not exist"
        raise UsageError(f"data directory {data_directory} {reason}") from None
    except OSError as error:
        raise UsageError(f"cannot read data directory {data_directory}: {error.strerror}") from error
    parent = destination.absolute().parent
    if os.path.lexists(destination):
        raise UsageError(f"{destination} already exists; name a new directory")
    try:
        partial_directory = Path(tempfile.mkdtemp(prefix=f".{destination.name}.partial-", dir=parent))
    except OSError as error:
        raise UsageError(f"cannot create a directory in {parent}: {error.strerror}") from error
    try:
        _check_free_space(parent, source_status)
        target_path = partial_directory / DATABASE_NAME
        target_path.touch(0o600)
        os.chown(target_path, source_status.st_uid, -1)  # Root may copy the node of another user.
        partial_directory.chmod(0o711)
        await _copy_database(data_directory, target_path, source_status.st_uid)
        partial_directory.chmod(0o700)
        _finish_copy(target_path)
        byte_count = target_path.stat().st_size
        sync_path(target_path)
        os.chown(partial_directory, source_status.st_uid, -1)
        sync_path(partial_directory)
        partial_directory.rename(destination)
        sync_path(parent)
    except (OSError, sqlite3.Error, DiskError) as error:
        if isinstance(error, CorruptionError):
            await _report_damage(data_directory, source_status.st_uid)
        raise BackupError(f"cannot copy {data_directory} to {destination}: {error}") from error
    finally:
        shutil.rmtree(partial_directory, ignore_errors=True)
    return byte_count


def _get_socket_path(data_directory: Path, user_id: int) -> Path:
    """In the data directory, its path could be too long for a socket, and tools could not copy the directory."""
    marker_path = get_marker_path(data_directory.stat(), user_id)
    check_private_directory(marker_path.parent, user_id)
    return marker_path.with_suffix(".socket")


def _check_free_space(directory: Path, source_status: os.stat_result) -> None:
    usage = shutil.disk_usage(directory)
    margin_bytes = min(STORE_MARGIN_BYTES, usage.total // 4) if directory.stat().st_dev == source_status.st_dev else 0
    if usage.total and usage.free < (required_bytes := source_status.st_size + margin_bytes):
        raise DiskError(f"the disk is full: it has {usage.free:,} bytes free, and the copy needs {required_bytes:,}")


async def _copy_database(data_directory: Path, target_path: Path, user_id: int) -> None:
    try:
        disk = open_disk(data_directory)
    except DirectoryInUseError:
        await _wait_for_copy(asyncio.create_task(_request_copy(data_directory, target_path, user_id)), target_path)
        return
    try:
        await disk.copy_database(target_path)
    finally:
        await disk.close()


async def _wait_for_copy(copy: "asyncio.Task[None]", target_path: Path) -> None:
    """It counts its own checks and not elapsed time, so a pause of this process causes no timeout."""
    idle_s, previous_state = 0.0, None
    try:
        while idle_s < PROGRESS_TIMEOUT_S:
            await asyncio.wait([copy], timeout=PROGRESS_INTERVAL_S)
            if copy.done():
                return copy.result()
            status = target_path.stat()
            state = status.st_size, status.st_mtime_ns  # A copy that has restarted overwrites its pages.
            idle_s, previous_state = idle_s + PROGRESS_INTERVAL_S if state == previous_state else 0.0, state
    finally:
        copy.cancel()
    raise DiskError(f"the node has written nothing for {PROGRESS_TIMEOUT_S:g} s; check that it and its disk respond")


async def _request_copy(data_directory: Path, target_path: Path, user_id: int) -> None:
    try:
        reader, writer = await asyncio.open_unix_connection(_get_socket_path(data_directory, user_id))
    except OSError as error:
        raise DiskError(
            f"the process that uses it does not answer ({error}); run this command where the node's /dev/shm is "
            "mounted, or stop the node"
        ) from error
    with closing(writer):
        writer.write(os.fsencode(target_path) + b"\0")
        reply = await reader.read()
    message = msgspec.json.decode(reply, type=str | None) if reply else "the node has stopped"
    if message == "unable to open database file":
        message = "the node cannot write there; choose a directory that its user and its sandbox may write to"
    if message is not None:
        raise DiskError(message)


async def _report_damage(data_directory: Path, user_id: int) -> None:
    """A running node's own checks miss damage that affects no query, such as that of a page's free space."""
    with suppress(OSError):
        _, writer = await asyncio.open_unix_connection(_get_socket_path(data_directory, user_id))
        writer.write(b"\0")
        writer.close()
        await writer.wait_closed()


def _verify_copy(connection: sqlite3.Connection) -> None:
    try:
        integrity.verify_database(connection)
        if log_schema.read_version(connection):
            old_rows.verify_rows(connection)
    except (CorruptionError, sqlite3.Error, UnicodeDecodeError) as error:
        if isinstance(convert_error(error), CorruptionError):
            raise CorruptionError(f"the database is damaged: {error}") from error
        raise


def _finish_copy(path: Path) -> None:
    """Check the copy, and clear its incarnation, so that no marker can prove a store that is restored from it."""
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        connection.text_factory = decode_text
        _verify_copy(connection)
        is_current = log_schema.read_version(connection) == log_schema.FORMAT_VERSION
        if is_current and (data := log_schema.read_metadata(connection).get(STATE_KEY)):
            state = replace(msgspec.msgpack.decode(data, type=StoreState), incarnation=0)
            log_schema.write_metadata(connection, {STATE_KEY: msgspec.msgpack.encode(state)})

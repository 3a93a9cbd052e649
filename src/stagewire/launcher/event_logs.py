"""Read JSON Lines files, plain or gzipped, and the nodes' event logs among them."""

import gzip
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import IO, Any, cast

import msgspec

from stagewire.errors import UsageError

Event = dict[str, Any]

_LOG_SUFFIXES = (".log", ".jsonl", ".gz")
_PROGRESS_FIELDS = ("pipeline", "stage", "epoch", "processed_count", "last_processed_at")
_REQUIRED_FIELDS = {
    "node_started": ("address",),
    "member_dead": ("member_id",),
    "epoch_started": ("pipeline", "stage", "epoch", "members"),
    "epoch_progress": _PROGRESS_FIELDS,
    "epoch_ended": _PROGRESS_FIELDS,
    "activation_rejected": ("count", "reason"),
    "attempt_started": ("request_id", "pipeline", "epoch", "reason"),
    "acceptance_failed": ("request_id",),
    "request_taken_over": ("request_id",),
    "request_finished": ("request_id",),
}


def open_file(path: Path, mode: str, **options: Any) -> IO[Any]:
    """Open `path`, through gzip if its name ends with .gz."""
    return cast(IO[Any], gzip.open(path, mode, 6, **options) if path.suffix == ".gz" else path.open(mode, **options))


def read_lines(path: Path, errors: str = "strict") -> Iterator[tuple[int, str]]:
    """Yield each non-blank line with its number."""
    try:
        with open_file(path, "rt", encoding="utf-8-sig", errors=errors) as file:
            yield from ((number, line) for number, line in enumerate(file, 1) if line.strip())
    except (OSError, EOFError, UnicodeDecodeError) as error:
        raise UsageError(f"cannot read {path}: {error}") from error


def read_events(path: Path) -> Iterator[Event]:
    """Yield the events in a node's standard error, which may also hold tracebacks and a line cut off by a crash."""
    for number, line in read_lines(path, errors="replace"):
        try:
            event = msgspec.json.decode(line, type=Event)
        except msgspec.DecodeError:
            continue
        if event.keys() >= {"event", "time", "node_id"}:
            if missing := [name for name in _REQUIRED_FIELDS.get(event["event"], ()) if name not in event]:
                raise UsageError(f"{path}:{number}: {event['event']} lacks {', '.join(missing)}")
            yield event


def load_event_logs(paths: Iterable[Path]) -> list[Event]:
    """Return, in time order, the events in these files and in the .log, .jsonl and .gz files of these directories."""
    files: set[Path] = set()
    for path in paths:
        found = [file for file in path.rglob("*") if file.suffix in _LOG_SUFFIXES] if path.is_dir() else [path]
        files.update(file.resolve() for file in found)
    return sorted((event for file in sorted(files) for event in read_events(file)), key=lambda event: event["time"])


def select_events(events: Iterable[Event], *names: str) -> list[Event]:
    return [event for event in events if event["event"] in names]

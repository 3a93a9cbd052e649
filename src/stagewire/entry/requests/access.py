"""Decides whether a caller may see a stored request, and with which error it may not."""

from stagewire.entry.errors import (
    RequestErasedError,
    RequestNotFoundError,
    UnavailableError,
)
from stagewire.entry.records import RequestRecord, load_record
from stagewire.entry.request_log.interface import StoredRequest


def open_request(
    request_id: str, stored: StoredRequest | None, owner: str, digest: str | None = None
) -> tuple[StoredRequest, RequestRecord]:
    """Return `stored` and its record, if `owner` may see them."""
    stored = check_stored(request_id, stored)
    record = load_record(stored.content.record)
    check_record(record, owner, digest)
    return stored, record


def check_stored(request_id: str, stored: StoredRequest | None) -> StoredRequest:
    if stored is None:
        raise create_not_found_error(request_id)
    if stored.status == "erased":
        raise RequestErasedError("request_not_found", f"the request {request_id!r} has been erased")
    return stored


def check_record(record: RequestRecord, owner: str, digest: str | None) -> None:
    if not record.belongs_to(owner):
        raise create_not_found_error(record.request_id)
    if digest is not None and digest != record.compute_digest():
        raise UnavailableError("request_conflict", "this entry node has another model or prompt for that id")


def create_not_found_error(request_id: str) -> RequestNotFoundError:
    return RequestNotFoundError("request_not_found", f"no request has the id {request_id!r}")

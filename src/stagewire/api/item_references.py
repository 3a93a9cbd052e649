"""Replaces each `item_reference` in a Responses request by the output item of a stored response."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from dataclasses import dataclass, field

import msgspec

from stagewire.api.body_reader import MAX_BODY_BYTES
from stagewire.api.errors import RETRY_HEADERS, ApiError
from stagewire.api.field_types import InputItem
from stagewire.api.fields import RequestFields
from stagewire.api.formats.responses import find_response_id
from stagewire.api.history import REFERENCE_REMEDY, create_reference_error
from stagewire.api.render_queue import RenderQueue
from stagewire.api.rendering import create_format
from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.entry.requests.request_state import RequestState

MAX_REFERENCE_COUNT = 256
_MAX_CONCURRENT_LOOKUPS = 16

FindRequest = Callable[[str], Awaitable[RequestState]]  # Finds only the caller's requests.
Items = dict[str | None, InputItem]  # By id.


@dataclass
class ReferencedItems:
    resolved: list[InputItem] = field(default_factory=list)  # Set by `resolve_references`.
    # From a resume's signed state. One is used only if its response cannot be read, so never if it is known as erased.
    fallbacks: list[InputItem] = field(default_factory=list)


async def resolve_references(
    body: bytes,
    find_request: FindRequest,
    executor: Executor | None,
    render_queue: RenderQueue | None = None,
    referenced_items: ReferencedItems | None = None,
) -> bytes:
    """Return `body` with the referenced items. Raises `ApiError`, or the `EntryError` of a lookup."""
    if b'"id"' not in body:  # A reference may omit its `type`.
        return body
    loop = asyncio.get_running_loop()
    fields, item_ids = await loop.run_in_executor(executor, _read_references, body)
    if not item_ids:
        return body
    references = {find_response_id(item_id): item_id for item_id in item_ids.values()}
    response_ids = sorted(filter(None, references))
    items: Items = {}
    render_queue, referenced_items = render_queue or RenderQueue(), referenced_items or ReferencedItems()

    async def find_response(response_id: str) -> RequestState | None:
        try:
            return await _find_response(find_request, response_id, references[response_id])
        except UnavailableError:
            fallbacks = [item for item in referenced_items.fallbacks if find_response_id(item.id or "") == response_id]
            if not fallbacks:
                raise
            items.update({item.id: item for item in fallbacks})
            return None

    for start in range(0, len(response_ids), _MAX_CONCURRENT_LOOKUPS):
        batch = response_ids[start : start + _MAX_CONCURRENT_LOOKUPS]
        states = await asyncio.gather(*map(find_response, batch))
        for state in filter(None, states):
            output_format = create_format(state)
            await render_queue.prepare_tokens(output_format, len(state.texts))
            output = msgspec.convert(output_format.build_result()["output"], list[InputItem])
            items |= {item.id: item for item in output}
            await asyncio.sleep(0)  # `render_queue` does not yield for a short answer.
    body = await loop.run_in_executor(executor, _insert_items, fields, item_ids, items, len(body))
    referenced_items.resolved = [items[item_id] for item_id in dict.fromkeys(item_ids.values())]
    return body


def _read_references(body: bytes) -> tuple[RequestFields, dict[int, str]]:
    """Return the body's fields, and the id of each reference by its index in `input`."""
    fields = RequestFields(body)
    items = fields.read_items("input") if "input" in fields else []
    item_ids = {index: item.id or "" for index, item in enumerate(items) if item.type == "item_reference"}
    if len(item_ids) > MAX_REFERENCE_COUNT:
        raise create_reference_error(f"`input` has more than {MAX_REFERENCE_COUNT} item references.")
    return fields, item_ids


async def _find_response(find_request: FindRequest, response_id: str, item_id: str) -> RequestState | None:
    """Return None if it is absent. A stream can end before its outcome has reached the other entry nodes."""
    try:
        state = await find_request(response_id)
    except RequestNotFoundError:
        return None
    if state.outcome is None:
        message = f"`input` refers to {item_id[:64]!r}, whose response has not finished yet. {REFERENCE_REMEDY}"
        raise ApiError(503, "item_not_finished", message, parameter="input", headers=RETRY_HEADERS)
    return state


def _insert_items(fields: RequestFields, item_ids: dict[int, str], items: Items, byte_count: int) -> bytes:
    for index, item_id in item_ids.items():
        if item_id not in items:
            reason = f"`input[{index}]` refers to {item_id[:64]!r}, which is unknown, unfinished, deleted or expired."
            raise create_reference_error(reason, "item_not_found")
        if (byte_count := byte_count + len(msgspec.json.encode(items[item_id]))) > MAX_BODY_BYTES:
            raise create_reference_error(f"With its referenced items, the body is longer than {MAX_BODY_BYTES} bytes.")
    return fields.replace_items("input", {index: items[item_id] for index, item_id in item_ids.items()})

"""Builds the record of a generation request from its body."""

import msgspec

from stagewire.api.authentication import Caller
from stagewire.api.context import ApiContext
from stagewire.api.parsing import Endpoint, ParsedRequest, parse_generation_request
from stagewire.entry.records import RequestRecord


def create_record(
    context: ApiContext, caller: Caller, endpoint: Endpoint, idempotency_key: str | None, body: bytes
) -> tuple[ParsedRequest, RequestRecord]:
    """Raises `ApiError`. For a large `body`, this runs outside the event loop's thread."""
    request_id = caller.create_request_id(endpoint, idempotency_key, body)
    created_at = context.membership.environment.clock.get_unix_time()
    parsed = parse_generation_request(
        body, endpoint, context.backend, context.tokenizer, context.config, request_id=request_id, created_at=created_at
    )
    return parsed, RequestRecord(
        request_id=request_id,
        principal=caller.principal,
        user=parsed.user,
        created_at=created_at,
        fingerprint=context.backend.fingerprint,
        prompt_ids=parsed.prompt_ids,
        sampling=parsed.sampling,
        presentation=msgspec.json.encode(parsed.presentation),
        cache_namespace=caller.create_cache_namespace(parsed.user, parsed.cache_salt or None),
        key_name=caller.name,
        weight=caller.weight,
        is_stored=parsed.is_stored,
        is_background=parsed.presentation.background,
    )

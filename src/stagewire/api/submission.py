"""Builds the record of a generation request from its body."""

from collections.abc import Callable, Sequence

import msgspec
from msgspec.structs import replace

from stagewire.api.authentication import Caller
from stagewire.api.context import ApiContext
from stagewire.api.errors import RETRY_HEADERS, ApiError, InvalidRequestError
from stagewire.api.fields import RequestFields
from stagewire.api.parsing import Endpoint, ParsedRequest, decode_presentation, parse_generation_request
from stagewire.api.prompt_segments import PromptSegments
from stagewire.entry.records import RequestRecord, encode_record
from stagewire.entry.scheduler import ServedModel


def create_record(
    context: ApiContext,
    caller: Caller,
    endpoint: Endpoint,
    request_id: str,
    is_idempotent: bool,
    body: bytes,
    ranked_models: Sequence[ServedModel],
    created_at: float | None = None,
    segments: PromptSegments | None = None,
) -> tuple[ParsedRequest, RequestRecord]:
    """Use the first of `ranked_models` that accepts `body`. Raises `ApiError`.

    For a `body` that is large or has a schema, this runs outside the event loop's thread.
    The record lacks its grammar if the parsed request has a `compile_grammar`.
    """
    if created_at is None:
        created_at = context.membership.environment.clock.get_unix_time()

    def parse_body(model: ServedModel) -> ParsedRequest:
        if segments is not None:
            segments.fingerprint = model.backend.fingerprint
        return parse_generation_request(
            body,
            endpoint,
            model.backend,
            model.tokenizer,
            model.config,
            request_id=request_id,
            created_at=created_at,
            is_compilation_deferred=True,
            segment_cache=segments,
        )

    retiring_models = [model for model in context.models if model not in ranked_models]
    model, parsed = _choose_model([*ranked_models, *retiring_models], parse_body)
    if model in retiring_models:
        message = "The last pipeline that can serve this request is shutting down."
        raise ApiError(503, "model_retiring", message, parameter="model", headers=RETRY_HEADERS)
    if parsed.has_token_ids and len(context.models) > 1:
        _check_shared_tokenizer(context.models, model, RequestFields(body).read_value("model"))
    cache_scope = caller.create_cache_namespace(parsed, request_id)
    record = RequestRecord(
        request_id=request_id,
        principal=caller.principal,
        user=parsed.user,
        created_at=created_at,
        fingerprint=model.backend.fingerprint,
        prompt_ids=parsed.prompt_ids,
        sampling=parsed.sampling,
        presentation=msgspec.json.encode(parsed.presentation),
        cache_namespace=cache_scope,
        key_name=caller.name,
        weight=caller.weight,
        priority=min(caller.priority, parsed.max_priority),
        is_stored=parsed.is_stored,
        is_background=parsed.presentation.background,
        has_random_id=not is_idempotent,
        has_date=parsed.has_date,
        traceparent=caller.traceparent,
        cache_scope=cache_scope if cache_scope != request_id else "",
    )
    _check_decodable(record)
    return parsed, record


def _check_shared_tokenizer(models: Sequence[ServedModel], model: ServedModel, model_id: str | None) -> None:
    """During a model change, the client cannot know which model with `model_id` will read its token ids."""
    others = (other for other in models if other is not model and (not model_id or model_id in other.ids))
    if not all(model.backend.shares_tokenizer(other.backend.fingerprint) for other in others):
        message = "`prompt` has token ids, but `model` names two models whose tokenizers may differ. Send its text."
        raise InvalidRequestError("prompt", message, "ambiguous_token_ids")


def _check_decodable(record: RequestRecord) -> None:
    """Constructors validate no type, but every node that reads `record` or its sampling parameters does."""
    try:
        msgspec.msgpack.decode(encode_record(replace(record, prompt_ids=record.prompt_ids[:1])), type=RequestRecord)
        decode_presentation(record.presentation)
    except (msgspec.DecodeError, ValueError, TypeError, OverflowError) as error:
        raise InvalidRequestError(None, f"The request has a value that cannot be stored: {error}.") from None


def _choose_model(
    models: Sequence[ServedModel], parse_body: Callable[[ServedModel], ParsedRequest]
) -> tuple[ServedModel, ParsedRequest]:
    """If every model refuses, raise the error of one that has the requested id, if any."""
    errors = []
    for model in models:
        try:
            return model, parse_body(model)
        except ApiError as error:
            errors.append(error)
    raise min(errors, key=lambda error: error.code == "model_not_found")

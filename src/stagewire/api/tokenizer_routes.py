"""The routes that count, encode and decode tokens. They create no request, and read no cache."""

import functools
from collections.abc import Awaitable, Callable, Sequence
from typing import ClassVar

import msgspec
from aiohttp import web

from stagewire.api.body_reader import BodyReader
from stagewire.api.context import ApiContext
from stagewire.api.errors import ContextLengthError, InvalidRequestError
from stagewire.api.fields import FIELD_TYPES, Endpoint, FieldTable, RequestFields
from stagewire.api.message_fields import read_fields
from stagewire.api.parsing import check_fields, check_model_id
from stagewire.api.prompts import check_text_length, encode_prompt
from stagewire.api.sender import Sender
from stagewire.api.token_ids import read_token_ids
from stagewire.entry.scheduler import ServedModel
from stagewire.model.chat import ChatTokenizer, is_chat_tokenizer

_COUNTED_CONTEXTS = 2  # Clients count tokens to learn by how much a prompt is too long. This bounds the work.

RunParser = Callable[[Sender, Callable[[], bytes]], Awaitable[bytes]]


class _TextFields(RequestFields):
    _table: ClassVar = FieldTable({"model": FIELD_TYPES["model"], "prompt": str, "add_special_tokens": bool})


class _IdFields(RequestFields):
    _table: ClassVar = FieldTable({"model": FIELD_TYPES["model"], "tokens": list[int]})


class TokenizerRoutes:
    """`/tokenize`, `/detokenize` and `/tokenizer_info` are vLLM's."""

    def __init__(self, context: ApiContext, body_reader: BodyReader, run_parser: RunParser) -> None:
        self._context = context
        self._body_reader = body_reader
        self._run_parser = run_parser

    def list_routes(self) -> list[web.RouteDef]:
        handlers: dict[str, Callable[[bytes], object]] = {
            "/v1/messages/count_tokens": functools.partial(self._count_tokens, "messages"),
            "/v1/responses/input_tokens": functools.partial(self._count_tokens, "responses"),
            "/tokenize": self._encode_tokens,
            "/detokenize": self._decode_tokens,
        }
        routes = [web.post(path, functools.partial(self._handle_body, handler)) for path, handler in handlers.items()]
        return [*routes, web.get("/tokenizer_info", self._describe_tokenizer)]

    async def _handle_body(self, handler: Callable[[bytes], object], request: web.Request) -> web.Response:
        sender = self._context.authenticator.identify_caller(request).sender
        async with self._body_reader.read_body(request, sender, is_refusable=True) as body:
            return web.json_response(body=await self._run_parser(sender, lambda: msgspec.json.encode(handler(body))))

    async def _describe_tokenizer(self, request: web.Request) -> web.Response:
        self._context.authenticator.identify_caller(request)
        tokenizer = _get_chat_tokenizer(_select_model(self._context.models, request.query.get("model")))
        return web.json_response(tokenizer.description)

    def _count_tokens(self, endpoint: Endpoint, body: bytes) -> object:
        fields = read_fields(body, endpoint)
        model = _select_model(self._context.models, fields.read_value("model"))
        count = {"input_tokens": len(self._encode_chat(fields, endpoint, model))}
        return count if endpoint == "messages" else {"object": "response.input_tokens", **count}

    def _encode_tokens(self, body: bytes) -> object:
        fields: RequestFields = _TextFields(body)
        model = _select_model(self._context.models, fields.read_value("model"))
        if "prompt" in fields:
            token_ids = _encode_text(fields, model)
        else:
            token_ids = self._encode_chat(RequestFields(body), "chat", model)
        return {"count": len(token_ids), "max_model_len": model.backend.max_context_tokens, "tokens": token_ids}

    def _decode_tokens(self, body: bytes) -> object:
        fields = _IdFields(body)
        model = _select_model(self._context.models, fields.read_value("model"))
        fields.check_supported()
        if "tokens" not in fields:
            raise InvalidRequestError("tokens", "`tokens` is required.", "missing_parameter")
        tokenizer = _get_chat_tokenizer(model)
        token_ids = _run_with_margin(model, functools.partial(read_token_ids, fields, "tokens", tokenizer))
        return {"prompt": tokenizer.decode_ids(token_ids)}

    def _encode_chat(self, fields: RequestFields, endpoint: Endpoint, model: ServedModel) -> list[int]:
        check_fields(fields, endpoint, model.backend, model.config)
        now = self._context.membership.environment.clock.get_unix_time()
        return _run_with_margin(
            model, lambda limit: encode_prompt(fields, endpoint, model.tokenizer, limit, now, True).token_ids
        )


def _encode_text(fields: RequestFields, model: ServedModel) -> list[int]:
    fields.check_supported()
    text, tokenizer = fields.read_value("prompt"), model.tokenizer

    def encode_text(token_limit: int) -> list[int]:
        check_text_length("prompt", text, tokenizer, token_limit)
        if is_chat_tokenizer(tokenizer) and not fields.read_value("add_special_tokens", True):
            return tokenizer.encode_continuation(text)
        return tokenizer.encode_text(text)

    return _run_with_margin(model, encode_text)


def _run_with_margin(model: ServedModel, read_ids: Callable[[int], list[int]]) -> list[int]:
    """`read_ids` takes the number of tokens at which it raises `ContextLengthError`."""
    context_tokens = model.backend.max_context_tokens
    try:
        return read_ids(_COUNTED_CONTEXTS * context_tokens)
    except ContextLengthError as error:
        raise ContextLengthError(error.parameter or "", error.min_token_count, context_tokens) from None


def _select_model(models: Sequence[ServedModel], model_id: str | None) -> ServedModel:
    model = next((model for model in models if model_id in model.ids), models[0])
    check_model_id(model_id or model.backend.model_id, model.backend, model.ids)
    return model


def _get_chat_tokenizer(model: ServedModel) -> ChatTokenizer:
    if not is_chat_tokenizer(model.tokenizer):
        raise InvalidRequestError("model", "The tokenizer of `model` only encodes text.", "unsupported_parameter")
    return model.tokenizer

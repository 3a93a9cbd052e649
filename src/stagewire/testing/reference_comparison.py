"""Compare streams with the single-process run, on all cores."""

import functools
import multiprocessing
import os
import signal
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures.process import BrokenProcessPool, ProcessPoolExecutor
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from stagewire.api.errors import ApiError
from stagewire.api.parsing import parse_generation_request
from stagewire.config import Config
from stagewire.launcher.processes import get_core_count
from stagewire.model.backends import create_backend
from stagewire.model.chat import OutputSyntax
from stagewire.model.reference import ReferenceModel, ReferenceOutput
from stagewire.testing.checks import describe_item_mismatch, describe_mismatch
from stagewire.testing.history import StreamRecord, ToolCall

_BYTES_PER_PROCESS = 2**32  # Of activations: about a second of work, which repays the start of a process.

_load_model = functools.lru_cache(maxsize=2)(ReferenceModel)


def compare_streams(streams: Sequence[StreamRecord], config: Config) -> Iterator[str | None]:
    """Yield each stream's difference from the reference, or None. A calling script needs a `__main__` guard."""
    compare = functools.partial(_compare_stream, config)
    position_count = sum(stream.prompt_tokens + len(stream.texts) for stream in streams)
    byte_count = position_count * config.model.stage_count * config.model.activation_bytes
    process_count = min(get_core_count(), len(streams), byte_count // _BYTES_PER_PROCESS)
    compared_count = 0
    if process_count >= 2 and not create_backend(config.model).is_blocking:  # Each process would load all the weights.
        executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"), _initialize_worker)
        try:
            with suppress(BrokenProcessPool):  # A worker was killed, as for lack of memory. This process does the rest.
                for mismatch in executor.map(compare, streams):
                    compared_count += 1
                    yield mismatch
        finally:
            executor.shutdown(cancel_futures=True)
    yield from map(compare, streams[compared_count:])


def _initialize_worker() -> None:
    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()


def _compare_stream(config: Config, stream: StreamRecord) -> str | None:
    """During a model change, a stream equals the whole reference of either model."""
    mismatch = _compare_with_model(config, stream)
    if mismatch and config.previous_model:
        previous_config = msgspec.structs.replace(config, model=config.previous_model)
        return _compare_with_model(previous_config, stream) and mismatch
    return mismatch


def _compare_with_model(config: Config, stream: StreamRecord) -> str | None:
    model = _load_model(config.model)
    try:
        request = parse_generation_request(
            msgspec.json.encode(stream.body),
            None,
            model.backend,
            model.tokenizer,
            config,
            request_id=stream.request_id or "",
            created_at=stream.sent_at,
        )
    except ApiError as error:
        return f"{stream.request_id}: the reference refuses the request, so its configuration differs: {error}"
    output = model.generate(request.prompt_ids, request.sampling)
    if request.presentation.syntax is not None and stream.stored_text in (None, output.text):
        return _compare_items(replace(stream, stored_text=None), output, request.presentation.syntax)
    return describe_mismatch(stream, output) or describe_item_mismatch(stream, "", [])


def _compare_items(stream: StreamRecord, output: ReferenceOutput, syntax: OutputSyntax) -> str | None:
    parser, token_deltas = output.parse_output(syntax)
    texts = [
        "".join(text for index, text in deltas if parser.items[index].kind == "content") for deltas in token_deltas
    ]
    finish_reason = parser.convert_finish_reason(output.finish_reason)
    content = replace(output, texts=texts[:-1], text="".join(texts), finish_reason=finish_reason)
    reasoning = "".join(item.get_text() for item in parser.items if item.kind == "reasoning")
    tool_calls = [ToolCall(item.name, item.get_text()) for item in parser.items if item.kind == "call"]
    return describe_mismatch(stream, content) or describe_item_mismatch(stream, reasoning, tool_calls)

"""`stagewire reference`: the single-process run."""

import functools
import itertools
import json
import sys
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from stagewire.api.errors import ApiError
from stagewire.api.fields import Endpoint, RequestFields
from stagewire.api.parsing import ParsedRequest, parse_generation_request
from stagewire.cli.options import ConfigOption
from stagewire.config import Config, ModelConfig, load_config
from stagewire.errors import UsageError
from stagewire.model.logprobs import describe_logprobs
from stagewire.model.reference import ReferenceModel

MAX_LINE_CHARACTERS = 8 * 2**20

_ModelLoader = Callable[[ModelConfig], ReferenceModel]


class ReferenceResult(msgspec.Struct, omit_defaults=True):
    text: str  # The whole output, with the markup of reasoning and tool calls.
    finish_reason: str
    prompt_tokens: int
    completion_tokens: int
    content: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[dict[str, str]] = []
    logprobs: list[dict[str, object]] = []


def run_reference(
    prompt: Annotated[str | None, typer.Argument(help="The prompt, as for /v1/completions.")] = None,
    requests: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Request bodies as JSON Lines, or - for standard input. Prints JSON Lines."),
    ] = None,
    chat: Annotated[bool, typer.Option("--chat", help="Send PROMPT as a user message.")] = False,
    max_tokens: Annotated[int | None, typer.Option(help="Default: that of a request with no limit.")] = None,
    min_tokens: Annotated[int | None, typer.Option(help="Suppress the end of sequence until then.")] = None,
    seed: Annotated[int | None, typer.Option(help="The sampling seed. Default: 0.")] = None,
    temperature: Annotated[float | None, typer.Option(help="0 selects greedy decoding.")] = None,
    top_p: Annotated[float | None, typer.Option(help="The probability mass for nucleus sampling.")] = None,
    stop: Annotated[list[str] | None, typer.Option(help="A stop string. May be repeated.")] = None,
    ignore_eos: Annotated[bool, typer.Option("--ignore-eos", help="Always generate --max-tokens tokens.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print the result for PROMPT as JSON.")] = False,
    date: Annotated[
        datetime | None,
        typer.Option(formats=["%Y-%m-%d"], help="The UTC date for a chat template that prints it. Default: today."),
    ] = None,
    config_path: ConfigOption = None,
) -> None:
    """Generate in a single process the text that a cluster with the same configuration must return."""
    options = {
        "max_tokens": max_tokens,
        "min_tokens": min_tokens,
        "seed": seed,
        "temperature": temperature,
        "top_p": top_p,
        "stop": stop or None,
        "ignore_eos": ignore_eos or None,
    }
    if (prompt is None) == (requests is None):
        raise UsageError("give either PROMPT or --requests FILE")
    if requests is not None and (chat or any(value is not None for value in options.values())):
        raise UsageError("--chat and the sampling options apply to PROMPT only: set them in each body of --requests")
    config = load_config(config_path)
    created_at = date.replace(tzinfo=UTC).timestamp() if date else None
    load_model = functools.cache(ReferenceModel)
    load_model(config.model)
    generate_result = functools.partial(_generate_result, load_model, config, created_at)
    if requests is not None:
        raise typer.Exit(_answer_requests(requests, generate_result))
    prompt_field = {"messages": [{"role": "user", "content": prompt}]} if chat else {"prompt": prompt}
    try:
        result = generate_result(json.dumps({**prompt_field, **options}).encode())
    except ApiError as error:
        raise UsageError(error.message) from error
    _write_line(msgspec.json.encode(result) if as_json else result.text.encode())


def _answer_requests(path: Path, generate_result: Callable[[bytes], ReferenceResult]) -> int:
    """Write one line per request, so that an invalid request does not misalign the rest. Return the exit code."""
    exit_code = line_number = 0
    for line_number, body in _read_bodies(path):
        try:
            _write_line(msgspec.json.encode(generate_result(body)))
        except ApiError as error:
            _write_line(msgspec.json.encode({"error": error.message}))
            print(f"error: {path}, line {line_number}: {error.message}", file=sys.stderr)
            exit_code = 2
    if not line_number:
        raise UsageError(f"--requests {path} has no requests")
    return exit_code


def _read_bodies(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yield the number and content of each line that is not blank."""
    try:
        with open(sys.stdin.fileno() if str(path) == "-" else path, encoding="utf-8-sig") as file:
            for line_number in itertools.count(1):
                line = file.readline(MAX_LINE_CHARACTERS + 1)
                if not line:
                    return
                if len(line) > MAX_LINE_CHARACTERS:
                    raise UsageError(f"{path}, line {line_number}: longer than {MAX_LINE_CHARACTERS} characters")
                if body := line.strip():
                    yield line_number, body.encode()
    except OSError as error:
        raise UsageError(f"cannot read --requests {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise UsageError(f"{path}: the file is not encoded as UTF-8") from error


def _parse_body(
    load_model: _ModelLoader, config: Config, created_at: float | None, body: bytes
) -> tuple[ReferenceModel, ParsedRequest]:
    """As in a cluster, `[previous_model]` gets a body that `[model]` refuses.

    A line names no route, so the Messages API gets a body that OpenAI's routes refuse.
    """
    errors = []
    endpoints: list[Endpoint | None] = [None, "messages"] if "messages" in RequestFields(body) else [None]
    for endpoint, model_config in itertools.product(endpoints, filter(None, (config.model, config.previous_model))):
        model, own_config = load_model(model_config), msgspec.structs.replace(config, model=model_config)
        try:
            return model, parse_generation_request(
                body, endpoint, model.backend, model.tokenizer, own_config, created_at=created_at
            )
        except ApiError as error:
            errors.append(error)
    raise min(errors, key=lambda error: (error.code == "model_not_found", error.code == "unknown_parameter"))


def _generate_result(
    load_model: _ModelLoader, config: Config, created_at: float | None, body: bytes
) -> ReferenceResult:
    model, request = _parse_body(load_model, config, created_at, body)
    try:
        output = model.generate(request.prompt_ids, request.sampling)
    except Exception as error:  # As in a cluster, an exception of the backend fails only its request.
        raise ApiError(503, "generation_failed", f"generation_failed: {type(error).__name__}: {error}") from error
    result = ReferenceResult(output.text, output.finish_reason, len(request.prompt_ids), len(output.token_ids))
    if request.presentation.syntax is None:
        return result
    parser, _ = output.parse_output(request.presentation.syntax)
    texts: dict[str, str] = {}
    for item in parser.items:
        texts[item.kind] = texts.get(item.kind, "") + item.get_text()
    return msgspec.structs.replace(
        result,
        finish_reason=parser.convert_finish_reason(output.finish_reason),
        content=texts.get("content"),
        reasoning_content=texts.get("reasoning"),
        tool_calls=[{"name": item.name, "arguments": item.get_text()} for item in parser.items if item.kind == "call"],
        logprobs=[describe_logprobs(data) for data in output.logprobs if data],
    )


def _write_line(line: bytes) -> None:
    sys.stdout.buffer.write(line + b"\n")
    sys.stdout.buffer.flush()

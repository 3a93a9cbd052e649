"""`stagewire chat`: a conversation in the terminal."""

import contextlib
import importlib
import io
import re
import secrets
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Annotated

import typer

from stagewire.api.api_keys import load_client_key
from stagewire.client import Client, ClientError, GenerationOptions, StatusError
from stagewire.client.sync_client import SyncTokenStream
from stagewire.errors import UsageError

# Generated text must not send escape sequences to the terminal.
_CONTROL_CHARACTERS = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f]")
_INVALID_INPUT_STATUSES = (400, 403, 404, 413)
_CANCEL_TIMEOUT_S = 10.0  # A new prompt may wait 5 s for the acceptance that gives its id.

Messages = list[dict[str, str]]


class _UnconfirmedCancelInterrupt(KeyboardInterrupt):
    """Ctrl-C, after which the request may still be running."""


def run_chat(
    prompt: Annotated[str | None, typer.Argument(help="Answer this prompt and exit. Default: standard input.")] = None,
    entries: Annotated[
        str, typer.Option(metavar="URL,...", help="The entry nodes' HTTP addresses.")
    ] = "http://127.0.0.1:8000",
    system: Annotated[str | None, typer.Option(help="The system prompt.")] = None,
    max_tokens: Annotated[int | None, typer.Option(min=1, help="The token limit of each answer.")] = None,
    temperature: Annotated[float, typer.Option(min=0, max=2, help="0 selects greedy decoding.")] = 0.0,
    seed: Annotated[
        int | None,
        typer.Option(
            help="The sampling seed. Default: a new one for each answer of a real model, 0 for the synthetic one."
        ),
    ] = None,
) -> None:
    """Chat with a running cluster. The API key is read from STAGEWIRE_API_KEY."""
    options = GenerationOptions(temperature=temperature, cache_salt=secrets.token_hex(16))  # Caches its own turns.
    if seed is not None:
        options["seed"] = seed
    if max_tokens is not None:
        options["max_tokens"] = max_tokens
    initial_messages = [{"role": "system", "content": system}] if system else []
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # The locale may lack a character of the answer.
    try:
        with Client(entries, load_client_key()) as client:
            if prompt is None and sys.stdin.isatty():
                _run_conversation(client, initial_messages, options)
            else:
                content = sys.stdin.buffer.read().decode("utf-8-sig") if prompt is None else prompt
                _print_answer(client, [*initial_messages, {"role": "user", "content": content}], options)
    except UnicodeError as error:
        raise UsageError(f"the prompt is not valid UTF-8: {error}") from None
    except ClientError as error:
        status = error.status if isinstance(error, StatusError) else None
        if status == 401:
            raise UsageError("the entry nodes require a valid API key in STAGEWIRE_API_KEY") from None
        if status in _INVALID_INPUT_STATUSES:
            raise UsageError(str(error)) from None
        raise SystemExit(f"error: {' '.join(str(error).splitlines())}") from None


def _run_conversation(client: Client, initial_messages: Messages, options: GenerationOptions) -> None:
    with contextlib.suppress(ImportError):
        importlib.import_module("readline")  # Gives `input` line editing and history.
    print(f"Connected to {client.get_cluster()['model']}. /clear starts over, Ctrl-C cancels an answer, Ctrl-D exits.")
    history = initial_messages
    while (line := _read_line()) != "/exit":
        if line == "/clear":
            history = initial_messages
        elif line:
            messages = [*history, {"role": "user", "content": line}]
            try:
                history = [*messages, {"role": "assistant", "content": _print_answer(client, messages, options)}]
            except _UnconfirmedCancelInterrupt:
                pass
            except KeyboardInterrupt:
                print("Cancelled.", file=sys.stderr)
            except (ClientError, UnicodeError) as error:
                print(f"error: {error}", file=sys.stderr)


def _read_line() -> str:
    try:
        return input("> ").strip()
    except (EOFError, KeyboardInterrupt):
        print()
        return "/exit"


def _print_answer(client: Client, messages: Messages, options: GenerationOptions) -> str:
    """Print the answer as it arrives, and return it."""
    texts = []
    executor = ThreadPoolExecutor(1)  # Ctrl-C must not interrupt the submission, because a cancel needs its id.
    submission = executor.submit(lambda: client.stream_chat(messages, **options))
    try:
        with submission.result() as stream:
            try:
                for text in stream:
                    texts.append(text)
                    print(_CONTROL_CHARACTERS.sub("", text) if sys.stdout.isatty() else text, end="", flush=True)
            finally:
                print()
    except (KeyboardInterrupt, BrokenPipeError) as interrupt:
        try:
            executor.submit(_cancel_submission, client, submission).result(_CANCEL_TIMEOUT_S)
        except (ClientError, TimeoutError, KeyboardInterrupt) as error:
            reason = str(error) or "no entry node has answered yet"
            print(f"error: the cancel is unconfirmed, so the request may still be running: {reason}", file=sys.stderr)
            if isinstance(interrupt, KeyboardInterrupt):
                raise _UnconfirmedCancelInterrupt from None
        raise
    finally:
        executor.shutdown(wait=False)  # Closing `client` ends its thread.
    return "".join(texts)


def _cancel_submission(client: Client, submission: Future[SyncTokenStream]) -> None:
    error = submission.exception()
    if isinstance(error, StatusError) and error.status < 500:  # A refusal leaves no request.
        return
    with submission.result() as stream:
        client.cancel_request(stream.request_id or "")

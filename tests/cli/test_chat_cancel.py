"""Ctrl-C in a conversation."""

import contextlib
import threading
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from stagewire.cli import chat
from stagewire.client import UnreachableError


class InterruptedStream:
    request_id = "request-1"

    def __iter__(self):
        raise KeyboardInterrupt


def run_turn(monkeypatch, cancel_request, wait_for_acceptance=lambda: None):
    def stream_chat(messages):
        wait_for_acceptance()
        return contextlib.nullcontext(InterruptedStream())

    monkeypatch.setattr(chat, "_read_line", iter(["Hello", "/exit"]).__next__)
    client = SimpleNamespace(get_cluster=lambda: {"model": "m"}, stream_chat=stream_chat, cancel_request=cancel_request)
    chat._run_conversation(client, [], {})


def test_interrupt_before_the_acceptance_cancels_the_request(monkeypatch, capsys):
    cancelled_ids, interrupts, get_result = [], [KeyboardInterrupt()], Future.result

    def interrupt_first_wait():
        if threading.current_thread() is test_thread and interrupts:
            raise interrupts.pop()

    test_thread = threading.current_thread()
    monkeypatch.setattr(Future, "result", lambda *arguments: interrupt_first_wait() or get_result(*arguments))
    run_turn(monkeypatch, cancelled_ids.append, interrupt_first_wait)
    assert (cancelled_ids, capsys.readouterr().err) == (["request-1"], "Cancelled.\n")


@pytest.mark.parametrize("error", [UnreachableError("no answer"), TimeoutError()])
def test_failed_cancel_is_reported(monkeypatch, capsys, error):
    def cancel_request(request_id):
        raise error

    run_turn(monkeypatch, cancel_request)
    output = capsys.readouterr().err
    assert "may still be running" in output and "Cancelled" not in output

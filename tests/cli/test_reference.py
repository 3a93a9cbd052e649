import json
from types import SimpleNamespace

import pytest

from stagewire.cli import reference
from stagewire.config import Config
from stagewire.model.chat import Marker, OutputSyntax
from stagewire.model.reference import ReferenceOutput
from tests.support.commands import assert_error_line, run_command

BODY = '{"prompt": "Hello,\u2028world", "max_tokens": 2}'
EXPECTED_RESULT = {"text": " tifika kazévo", "finish_reason": "length", "prompt_tokens": 2, "completion_tokens": 2}


def test_prompt_is_cut_at_the_stop_string():
    assert run_command("reference", "Hello, world", "--stop", "vo pub").stdout == " tifika kazé\n"


def test_file_saved_on_windows_is_read(tmp_path):
    path = tmp_path / "requests.jsonl"
    path.write_bytes(f"{BODY}\r\n\r\n  \r\n{BODY}".encode("utf-8-sig"))
    result = run_command("reference", "--requests", path)
    assert result.returncode == 0
    assert list(map(json.loads, result.stdout.splitlines())) == [EXPECTED_RESULT] * 2


def test_body_of_the_messages_api_is_answered_like_its_chat():
    user_message = {"role": "user", "content": "Hello"}
    bodies = [
        {"messages": [{"role": "system", "content": "Be brief"}, user_message], "max_tokens": 3},
        {"system": "Be brief", "messages": [user_message], "max_tokens": 3, "stop_sequences": ["?"]},
        {"system": "Be brief", "messages": [user_message], "max_tokens": -1},
    ]
    result = run_command("reference", "--requests", "-", input_text="\n".join(map(json.dumps, bodies)))
    chat_answer, answer, failure = map(json.loads, result.stdout.splitlines())
    assert answer == chat_answer and "`max_tokens`" in failure["error"]


def test_invalid_line_is_named_and_the_rest_is_answered():
    result = run_command("reference", "--requests", "-", input_text=f"\n{{\n{BODY}\n")
    assert_error_line(result, "line 2")
    failure, answer = map(json.loads, result.stdout.splitlines())
    assert list(failure) == ["error"]
    assert answer == EXPECTED_RESULT


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ([], "either PROMPT or --requests"),
        ([" "], "is empty"),
        (["hi", "--max-tokens", 513], "512"),
        (["--requests", "missing.jsonl"], "No such file"),
        (["--requests", "-", "--seed", 0], "PROMPT only"),
    ],
)
def test_invalid_arguments(arguments, expected_message):
    assert_error_line(run_command("reference", *arguments), expected_message)


def test_min_tokens_outranks_an_earlier_stop_string():
    result = run_command(
        "reference", "Hello, world", "--stop", "kazévo", "--min-tokens", 10, "--max-tokens", 10, "--json"
    )
    assert json.loads(result.stdout)["completion_tokens"] == 10


def test_request_file_without_requests_is_an_error():
    result = run_command("reference", "--requests", "-", input_text="\n")
    assert (result.returncode, result.stdout) == (2, "")
    assert "has no requests" in result.stderr


def test_request_for_the_previous_model_is_answered_by_it(tmp_path):
    (path := tmp_path / "config.toml").write_text(
        '[model]\nactivation_bytes = 512\n[previous_model]\naliases = ["old"]'
    )
    body = json.dumps(json.loads(BODY) | {"model": "old"})
    result = run_command("reference", "--config", path, "--requests", "-", input_text=f"{body}\n{BODY}")
    previous_answer, answer = map(json.loads, result.stdout.splitlines())
    assert previous_answer == EXPECTED_RESULT != answer


FAILING_BACKEND_SOURCE = """
from stagewire.model.synthetic import SyntheticBackend

class Backend(SyntheticBackend):
    def load_stage(self, stage_index):
        stage = super().load_stage(stage_index)
        sample_tokens = stage.sample_tokens
        stage.sample_tokens = lambda states, rows: 1 / (states[0].sampling.seed - 13) and sample_tokens(states, rows)
        return stage
"""


def test_lines_after_a_failed_generation_are_answered(tmp_path):
    (tmp_path / "failing.py").write_text(FAILING_BACKEND_SOURCE)
    (path := tmp_path / "config.toml").write_text('[model]\nbackend = "failing:Backend"')
    lines = f'{{"prompt": "Hi", "seed": 13}}\n{BODY}'
    result = run_command("reference", "--config", path, "--requests", "-", input_text=lines, PYTHONPATH=str(tmp_path))
    assert_error_line(result, "line 1: generation_failed: ZeroDivisionError")
    assert json.loads(result.stdout.splitlines()[1]) == EXPECTED_RESULT


def test_content_on_both_sides_of_a_call_is_joined(monkeypatch):
    pieces = ["Before", "<call>", '{"name": "f", "arguments": {}}', "</call>", "After"]
    syntax = OutputSyntax(call_start=Marker(1, "<call>"), call_end=Marker(3, "</call>"), is_interleaved=True)
    model = SimpleNamespace(generate=lambda *_: ReferenceOutput(list(range(5)), pieces, "".join(pieces), "stop"))
    request = SimpleNamespace(prompt_ids=[0], sampling=None, presentation=SimpleNamespace(syntax=syntax))
    monkeypatch.setattr(reference, "_parse_body", lambda *_: (model, request))
    result = reference._generate_result(None, Config(), None, b"")
    assert (result.content, result.tool_calls) == ("BeforeAfter", [{"name": "f", "arguments": "{}"}])

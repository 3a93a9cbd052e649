import json

import pytest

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

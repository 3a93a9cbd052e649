import asyncio

import pytest

from tests.support.commands import assert_error_line, run_command
from tests.support.scripted_entry import DONE_FRAME, render_frame, serve_scripts

FAILURE_SCRIPT = [render_frame({"error": {"code": "stage_unavailable", "message": "refused"}}), DONE_FRAME]

pytestmark = pytest.mark.extended


async def run_chat(*scripts, **variables):
    async with serve_scripts(*scripts, entry_count=1) as entries:
        return await asyncio.to_thread(run_command, "chat", "--entries", entries.urls[0], "Hello", **variables)


@pytest.mark.parametrize(("script", "exit_code"), [(FAILURE_SCRIPT, 1), (429, 1), (503, 1), (400, 2)])
async def test_chat_exits_2_only_for_invalid_input(script, exit_code):
    assert_error_line(await run_chat(script), "refused", exit_code)


async def test_chat_escapes_characters_that_the_locale_lacks():
    result = await run_chat(PYTHONIOENCODING="ascii")
    assert (result.returncode, result.stdout) == (0, " one z\\xe9 \\u6ce2 four five\n")


def test_demo_refuses_a_context_that_is_too_small_for_its_prompts(tmp_path):
    (path := tmp_path / "config.toml").write_text("[model]\nmax_context_tokens = 8\nmax_output_tokens = 4\n")
    assert_error_line(run_command("demo", "--config", path), "maximum context length is 8 tokens")


def test_demo_fits_its_answers_into_a_small_context(tmp_path):
    model = "[model]\nstage_count = 2\nmax_context_tokens = 128\nmax_output_tokens = 127\n"
    (path := tmp_path / "config.toml").write_text(f"{model}[compute]\ndelay_ms = 15.0\n")
    result = run_command("demo", "--config", path)
    assert result.returncode == 0, result.stdout + result.stderr

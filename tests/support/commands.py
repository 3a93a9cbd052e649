"""Runs the `stagewire` command as a user would."""

import os
import subprocess
import sys


def build_command(*arguments, **variables):
    """Return the keyword arguments of `subprocess.Popen`."""
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("STAGEWIRE_")}
    command = [sys.executable, "-m", "stagewire", *map(str, arguments)]
    return {"args": command, "env": inherited | variables, "encoding": "utf-8"}


def run_command(*arguments, input_text="", **variables):
    return subprocess.run(**build_command(*arguments, **variables), input=input_text, capture_output=True)


def assert_error_line(result, expected_message, exit_code=2):
    assert result.returncode == exit_code, result.stderr
    assert result.stderr.startswith("error: ") and result.stderr.count("\n") == 1, result.stderr
    assert expected_message in result.stderr, result.stderr

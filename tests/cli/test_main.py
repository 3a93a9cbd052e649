import base64

import pytest
from typer.testing import CliRunner

from stagewire.api.api_keys import load_api_keys
from stagewire.cli.application import COMMAND_SUMMARIES, create_application
from stagewire.cli.main import NODE_COMMANDS
from tests.support.commands import assert_error_line, run_command


@pytest.mark.parametrize("command", sorted(COMMAND_SUMMARIES.keys() - NODE_COMMANDS))
def test_each_command_has_help(command):
    result = CliRunner().invoke(create_application(command), [command, "--help"], prog_name="stagewire")
    assert result.exit_code == 0
    assert f"Usage: stagewire {command}" in result.output


def test_stage_command_imports_no_heavy_library():
    lines = run_command("stage", "--help", PYTHONPROFILEIMPORTTIME="1").stderr.splitlines()
    modules = {line.rpartition("|")[2].strip() for line in lines}
    assert "stagewire.pipeline.stage" in modules
    assert not modules & {"aiohttp", "rich", "sqlite3", "prometheus_client", "transformers", "typer"}


def test_keygen_prints_a_key():
    assert len(base64.b64decode(run_command("keygen").stdout)) == 32


def test_keygen_writes_an_api_key_file(tmp_path):
    run_command("keygen", "--api-key", "--output", path := tmp_path / "api.keys")
    [api_key] = load_api_keys({"STAGEWIRE_API_KEYS_FILE": str(path)})
    assert api_key.token.startswith("sk-")


def test_keygen_writes_a_private_file_and_never_overwrites(tmp_path):
    path = tmp_path / "cluster.key"
    assert run_command("keygen", "--output", path).stdout == ""
    key = path.read_text()
    assert path.stat().st_mode & 0o777 == 0o600
    assert_error_line(run_command("keygen", "--output", path), "File exists")
    assert path.read_text() == key

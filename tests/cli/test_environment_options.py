"""Each option of a node has an environment variable."""

import pytest

from stagewire.cli.node_options import create_node_parser, parse_node_options
from tests.support.commands import assert_error_line, run_command


def parse_options(monkeypatch, *arguments, **variables):
    for name, value in {"LISTEN": "[::1]:7000", "SEEDS": "a:1, b:2", **variables}.items():
        monkeypatch.setenv(f"STAGEWIRE_{name}", value)
    return parse_node_options(create_node_parser("stage", ""), arguments)


def test_variables_replace_required_options(monkeypatch):
    options = parse_options(monkeypatch, NO_RELAY="true", SITE="east", METRICS="")
    assert (options.listen, options.seeds) == ("[::1]:7000", ["a:1", "b:2"])
    assert (options.no_relay, options.site, options.metrics) == (True, "east", None)


@pytest.mark.parametrize("arguments", [["--seeds", "c:3"], ["--seeds=c:3"]])
def test_option_overrides_its_variable(monkeypatch, arguments):
    options = parse_options(monkeypatch, *arguments, NO_RELAY="false")
    assert (options.seeds, options.no_relay) == (["c:3"], False)


@pytest.mark.parametrize("role", ["stage", "entry", "relay"])
def test_invalid_variable_is_an_error(role):
    assert_error_line(run_command(role, STAGEWIRE_LISTEN="7000"), "--listen: invalid address '7000'")

"""An unexpected exception in a task of a node's process leaves no function of the node disabled."""

import subprocess
import sys

import pytest

from tests.cli.test_nodes import KEY, allocate_address, arguments, read_event  # noqa: F401
from tests.support.commands import build_command, run_command

pytestmark = pytest.mark.extended

SCRIPT = """
import importlib
from stagewire.cli.main import main
module = importlib.import_module("stagewire.{module}")
function, errors = module.{name}, [RuntimeError("injected")]
async def fail_once(*arguments):
    if errors:
        raise errors.pop()
    return await function(*arguments)
module.{name} = fail_once
main()
"""


def start_failing_node(node_arguments, module, name):
    command = [sys.executable, "-c", SCRIPT.format(module=module, name=name), *map(str, node_arguments)]
    return subprocess.Popen(**build_command(**KEY) | {"args": command}, stderr=subprocess.PIPE)


@pytest.mark.parametrize(
    ("role", "module", "name"),
    [
        ("stage", "node.commit_follower", "_follow_model"),
        ("stage", "placement.claimant", "Claimant._maintain_claim"),
        ("entry", "cli.secret_reload", "SecretReloader.serve_reloads"),
        ("entry", "entry.request_log.view_change", "ViewChanger.monitor_groups"),
    ],
)
def test_node_exits_if_a_permanent_task_raises(arguments, role, module, name):  # noqa: F811
    with start_failing_node(arguments[role], module, name) as process:
        try:
            assert process.wait(30) == 1
            assert "critical task (RuntimeError)" in read_event(process, "node_failed")["detail"]
        finally:
            process.kill()


def test_drain_can_be_repeated_after_an_exception(arguments):  # noqa: F811
    with start_failing_node(arguments["stage"], "node.stage_node", "StageNode.prepare_drain") as process:
        try:
            address = read_event(process, "node_started")["address"]
            assert "closed before the reply" in run_command("drain", address, **KEY).stderr
            assert run_command("drain", address, **KEY).returncode == 0
        finally:
            process.kill()

"""Policies return decisions, and each of the scheduler's objects is assigned only by the module that defines it."""

import ast
from pathlib import Path

import pytest

from stagewire.entry import scheduler

DIRECTORY = Path(scheduler.__file__).parent
POLICY_NAMES = ("admission", "detached", "recovery", "routing", "standbys")
OWNER_NAMES = {
    "stream": "stream",
    "attempt": "stream",
    "hedge": "stream",
    "view": "pipeline_view",
    "pool": "model_pool",
}


def list_assigned_attributes(path):
    nodes = ast.walk(ast.parse(path.read_text()))
    return [ast.unparse(node) for node in nodes if isinstance(node, ast.Attribute) and type(node.ctx) is not ast.Load]


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_policy_assigns_no_field(name):
    assert list_assigned_attributes(DIRECTORY / f"{name}.py") == []


def test_only_its_own_module_assigns_the_fields_of_an_object():
    violations = [
        f"{path.name}: {attribute}"
        for path in DIRECTORY.glob("*.py")
        for attribute in list_assigned_attributes(path)
        if OWNER_NAMES.get(attribute.split(".")[-2], path.stem) != path.stem
    ]
    assert violations == []

"""Checks the `xfail` marks, and adds the markers by which .ci/run and the Makefile select tests."""

import functools
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

# An extended test has one phase marker. Without its own, it gets that of its directory, or `processes`.
DIRECTORY_PHASES = {
    "gate": "simulated_gate",
    "model": "models",
    **dict.fromkeys(("membership", "pipeline", "placement", "request_log", "simulation"), "simulations"),
}
PHASES = {*DIRECTORY_PHASES.values(), "processes", "long_partitions", "missing_stage", "one_core", "full_size"}

# No test depends on the machine's speed.
settings.register_profile("untimed", settings.default, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")


@functools.cache
def needs_extras(path):
    return "importorskip" in path.read_text()


@pytest.hookimpl(tryfirst=True)  # Before `-m` deselects.
def pytest_collection_modifyitems(items):
    sampled_paths = set()
    for item in items:
        if any("raises" not in mark.kwargs for mark in item.iter_markers("xfail")):
            raise pytest.UsageError(f"the xfail mark of {item.nodeid} lacks raises=; see tests/support/known_bugs.py")
        marker_names = {mark.name for mark in item.iter_markers()}
        if "extended" not in marker_names:
            if item.path not in sampled_paths:
                sampled_paths.add(item.path)
                item.add_marker("quick")
            if needs_extras(item.path):
                item.add_marker("extras")
        elif marker_names.isdisjoint(PHASES):
            directory_name = item.path.relative_to(Path(__file__).parent).parts[0]
            item.add_marker(DIRECTORY_PHASES.get(directory_name, "processes"))

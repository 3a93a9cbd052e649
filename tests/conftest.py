import pytest
from hypothesis import HealthCheck, settings

# No test depends on the machine's speed.
settings.register_profile("untimed", settings.default, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")


def pytest_collection_modifyitems(items):
    for item in items:
        if any("raises" not in mark.kwargs for mark in item.iter_markers("xfail")):
            raise pytest.UsageError(f"the xfail mark of {item.nodeid} lacks raises=; see tests/support/known_bugs.py")

# `verify --fault-list` passed a run whose stages crashed by themselves

**Found by** an independent tester (a model). A backend bug ended a stage four times, the request failed, and `durability` passed.

**Cause.** The cluster's own outages explained errors even beside a fault list, and an empty list counted as none.

**Fix.** With a fault list, only its faults explain an error.

**Tests.** The last two of `tests/testing/test_outcome_checks.py`.

**Cost.** None. An incomplete list now fails a run.

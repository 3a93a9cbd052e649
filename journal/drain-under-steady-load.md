# The drain of a single model's last pipeline never ended under load

**Found by.** An independent tester (a model).

**Symptom.** With three clients and requests of 2 s, `stagewire drain` still waited after 60 s.

**Cause.** The drain waits until the model has no unfinished request, and entry nodes with one model kept accepting more.

**Fix.** Once a drain has lasted longer than SIGTERM's 22 s, the only model retires as one of two does: new prompts get
503 `model_retiring` with `Retry-After`, and the accepted ones complete. The model reopens as soon as it has a ready
pipeline with no draining member, and otherwise within 6 s of the drain's end.

Two other rules were rejected. Waiting only for the requests that preceded the drain fails the later ones after their
acceptance. Refusing from the start makes each `systemctl restart` refuse prompts that a pause would have served, and
so does a planner that is late with a spare.

**Tests.** tests/placement/test_drain_under_load.py.

**Cost.** With no spare, prompts are refused from 22 s into the drain until its last request has ended.

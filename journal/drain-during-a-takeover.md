# A drain missed requests that were between two drivers

**Found by.** An independent tester (a model).

**Symptom.** A stage of the last pipeline drained just after an entry node, or while all entry nodes restarted. The
command exited with 0, and four background requests then failed with `stage_unavailable`.

**Cause.** Entry nodes counted only the requests that they drove, and no live entry node meant no request.

**Fix.** An entry node also counts the unfinished requests that it holds and that have no driver. If an entry node stops
while its last count was positive, the drain waits until others have answered for 10 s.

**Tests.** tests/placement/test_drain_during_takeover.py.

**Cost.** Undriven requests count for both of two models, and once for each holder. If a whole cluster stops with
unfinished requests, its stages use the 22 s that SIGTERM allows. A drain that starts while no entry node runs still ends
at once: it cannot tell a restart from the removal of a cluster.

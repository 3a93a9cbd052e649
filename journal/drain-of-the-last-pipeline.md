# Drains removed a model's last pipeline

**Found by.** An independent tester (a model).

**Symptom.** With one model, `stagewire drain` stopped a stage of the last pipeline after 0.9 s, and its requests
failed. Simultaneous drains removed the last two pipelines.

**Cause.** Only entry nodes with two models were asked for their requests. A draining node trusted its own view of the
other pipeline, which might be draining too, or be whole but blocked. It trusted its view of a successor in the same
way.

**Fix.** Every entry node of the model is asked. Another pipeline counts only if an entry node has it ready. After
advertising its drain, the node fetches the records of that pipeline's members, or of its successor, so at least one of
two simultaneous drains sees the other.

That first fix required a connection to each of those members. An independent tester (a model) showed that a drain then
never ended if one was blocked. A node that it cannot call now counts as informed by gossip, 5 s after the drain began.

**Tests.** tests/placement/test_drain.py.

**Cost.** Two round trips for each drain. Under constant load and with no spare, `drain` on the last pipeline
[refuses new prompts](drain-under-steady-load.md), and SIGTERM takes 22 s. If stages of all pipelines drain at once, all may wait.

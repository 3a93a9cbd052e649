# One exception ended a permanent task for good

**Found by** an independent tester (a model), by reading. After one unexpected exception, a node's expiry, view changes, name
claims or key reloads stopped, while `/health` passed.

**Cause.** Supervision logged a task's exception and restarted nothing. Its limit of 20 failures cannot fire for a loop that fails once.

**Fix.** `spawn_critical_task` turns the exception into `ActorSystem.failure`, so the node exits with 1. Every permanent loop uses it,
also those of the process (reloads, the commit follower). A task for one request or one probe must not end the node, because a
caller's input could then end every entry node. It passes `clean_up` to `spawn_task` instead, which frees its slot. A batch
calls its callbacks after an exception too, and a drain's preparation can be requested again.

**Rejected.** Restarting the loop in place. Each would resume with half-changed state that no test covers, whereas a restart of the
process is the path that the fault tests exercise.

**Tests.** `entry/test_task_failures.py`, `cli/test_task_failures.py`.

**Cost.** An exception that repeats on every entry node now ends all of them, where they used to serve without that task.

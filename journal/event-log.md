# An event log that never blocks

A node wrote each event to standard error from its event loop. Once a stalled reader had let the pipe fill, the node
stopped answering probes. Only the last option was built.

| Option | Verdict |
|---|---|
| `O_NONBLOCK` | The flag is shared with the parent and every other node on that pipe or terminal, and a file ignores it. |
| `poll` before each write | Another writer can fill the pipe in between, and a slow disk always polls as writable. |
| A thread, with a short wait for each line | It adds a thread switch to every `attempt_started` during a failover. |
| A thread and a buffer of 1 MiB | Chosen. |

The thread needs the GIL, so SIGKILL can lose the lines since the event loop last released it. On overflow the oldest
lines are dropped, because the newest describe the node's current epoch.

# Responses had no memory budget

**Found by** an independent tester (a model). 2,000 connections that fetched one response of 450 KB took 890 MiB if they then stayed idle, and
1,100 MiB if they read nothing.

**Cause.** aiohttp keeps a connection's last response. Nothing counted the bytes that wait for a reader.

**Fix.** A body is dropped once it is written. A response that waits for its reader counts against 256 MiB, and so does the request that a paused
stream keeps alive. A caller gets 429 for new prompts and large reads once its name and its user together hold as much as is free, so a user
reaches a third and a name half. A name that holds nothing is never refused.

Closing the slowest reader would give a tighter bound, but loses an answer that is not stored. Sharing equal bodies helps only if all readers
fetch one response. A temporary file would put deleted content on a disk.

**Twins.** A stream of a stored response held three times as much. Over TLS, uvloop takes one write of any size without pausing, so
nothing could have counted it. Large writes now go out in slices of 64 KiB.

**The first fix was incomplete.** 2,000 simultaneous GETs still took 1.7 GiB at the peak, because a response counts only once it exists.
A key name now has 32 lookups at a time, and the peak is 130 to 165 MiB. A plain semaphore would let one unavailable group block all reads of
its callers, so a lookup stops counting after 0.25 s. Resumes and cancels never wait.

**Result.** On real processes, the two cases take 19 and 53 MiB.

**Tests.** `tests/api/test_response_memory.py`, which also runs a real node under `RLIMIT_DATA`.

**Cost.** Callers of one key that send no `user` share one third. Over links slower than 0.25 s, a name reads at most 128 requests a second on one node.
The answers of accepted prompts count but are never refused. A burst of cancels or resumes of large requests is not limited. The kernel's socket buffers are outside it.

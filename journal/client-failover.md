# How the client leaves a failed entry node

Partly superseded by [silent-entry-node.md](silent-entry-node.md) and [drivers-on-groups.md](drivers-on-groups.md).

## Problem

A stream should lose at most 500 ms to the death of its entry node. A reset announces itself. A frozen or unplugged node
does not, and its silence looks the same as a long prefill or a paused request. The server's keep-alive comes every 5 s.

## Options

- A read timeout for each stream. It must exceed the keep-alive interval, so it cannot react in less than 5 s. It stays, at
  12 s, for a single dead connection to a live node.
- A probe of `/live`, shared by all streams of a node. An entry node that is partitioned from the cluster still answers it,
  and its streams would fail after 60 s although another node could serve them. Not built.
- A shared probe of `/health` after 120 ms of silence from the whole node. Chosen. Streams move only if a later probe of
  another node gets a better answer, so a stalled client, or a cluster with no pipeline anywhere, moves nothing.

A resume is a GET by request id and not a repeated POST. A POST would silently create a request again that the cluster had
lost, and hide exactly the violation that `stagewire verify` looks for.

## Measurements

`stagewire chaos --pipelines 2 --spares 0 --prompt-tokens 200 --output-tokens 60`, 30 streams, on a shared 32-core machine
with a load average above 20. One run with two faults of each kind, at commit 194a486. Milliseconds from the fault:

| Fault | Streams | Connection given up | 200 from another node | Next token |
|---|---|---|---|---|
| Kill | 28 | 14 to 43 | 23 to 81 | 120 to 1,717 |
| Silent loss | 13 | 294 to 342 | 302 to 373 | 399 to 1,673 |
| Pause | 16 | 328 to 334 | 435 to 460 | 533 to 1,223 |

The run had no other reconnection, so no false detection. Most of the gap was replay from position 0. With KV blocks
(commit 472e532), three kills that touched 44 streams gave a median gap of 141 ms and a maximum of 213 ms.

## A wrong guess

To deliver events without an id exactly once, the first version held all of them until the next token. That withheld
`response.created` from a Responses client behind the proxy, which then had no id with which to cancel a paused request.
The opening events are now delivered at once. Deduplicating them by name dropped the second item of a response with tool
calls, so they are deduplicated by sequence number. [silent-entry-node.md](silent-entry-node.md) replaces the fixed timeouts.

## A 429 for a prompt that ran

With one entry node paused for 2 s under overload, 21 of 72 prompts that got 429 through the proxy ran. The attempt was
already in the paused node's socket when the proxy tried the next node, whose lookup correctly found nothing.

| Option | Result |
|---|---|
| The node checks for a closed connection before it accepts | Not built: a node can pause after the check. Its test passed while the bug was present. |
| The refusal writes a tombstone for the key | Not built: it costs an fsync for each 429, and forbids a retry with that key. |
| Repeat for the whole 120 s | Not built: under overload, a refusal would take minutes. |
| Count the attempts that no response has ruled out; repeat for 5 s, then report 503 with `X-Request-May-Exist` | Chosen. The error carries the key, because the proxy's callers often have none. |

## A paused client dropped an answer that it had received

After a pause of 75 s, 11 of 12 proxies and Python clients lost a `store: false` answer. libuv runs overdue timers before
it polls, so the read timeout discarded a connection with unread bytes, and the resume found a tombstone. A timeout now
expires only after one more poll. Subtracting the timer's lateness would miss a pause that ends at the deadline.

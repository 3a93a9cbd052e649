# Writing tokens to clients

One entry node must stream 30,000 tokens/s over 900 streams, and accept 1,000 prompts/s, without starving new
connections. All figures are from a shared 32-core virtual machine with a load average of 10 to 95, so differences under
30% are unresolved.

## The token path

`python -m benchmarks.http_api` offers 30,000 tokens/s to the HTTP layer alone. Three alternating runs:

| Design | CPU µs per token | Tokens/s |
|---|---|---|
| The callback wakes the handler's task, which writes | 44.2, 43.6, 31.6 | 22,649, 22,717, 29,851 |
| The callback writes to the transport | 21.9, 23.6, 23.9 | 29,974, 29,966, 29,974 |

The second design met the target, and it was wrong. I had assumed that uvloop merges the writes of one loop iteration.
On a real entry node whose pipelines produced more tokens than it could write, 55% of the profile was in
`transport.write`, and the node never caught up. Loop iterations took seconds. That run logged 4 false deaths and 6,175
takeovers. The scripted source had hidden this, because it offers at most one token per stream per iteration.

Now the callback only marks the stream, and `FlushQueue` writes each marked stream once per iteration. A backlog makes
tokens cheaper, so the node is stable at saturation. With the load of `python -m benchmarks.http_entry_node`, three
intervals of one run each:

| Design | Tokens/s | Slowest new connection |
|---|---|---|
| A write per token (commit 3732306) | 31,635, 31,823, 26,728 | 13.8, 10.3, 13.8 s |
| A write per stream per iteration | 69,615, 63,742, 64,578 | 0.41, 0.52, 0.26 s |

The second run had no suspicion and no takeover. Three later runs gave 68,589, 68,889 and 68,180 tokens/s.

## Accepting connections

uvloop's server accepts one connection per loop iteration. The listener accepts up to 128. Time to answer a burst of 100
new connections on a node saturated with tokens, in alternating runs:

| Listener | Seconds |
|---|---|
| `loop.create_server` | 18.8, 29.2, 32.6 |
| Batches of 128 | 0.21, 0.31, 0.27 (later runs: 0.46, 1.05, 0.47) |

The cost: 200 clients that reconnect without pause compete with the streams. In the scripted benchmark they delayed
tokens by up to 180, 554 and 322 ms, against 10 to 15 ms with `create_server`. Batches win because a burst is what
arrives when another entry node dies.

## Prompts

With 32-token prompts and a new connection for each, the HTTP layer alone handled 2,080 prompts/s. A real node completed
885, 675 and 798 one-token requests per second, which includes replicating the outcome as well as the request. That
misses 1,000. In a profile, HTTP had 28% of the samples, the entry, actor and transport code 36%, and the disk thread
20%. Raising the garbage collector's thresholds to (50000, 20, 100) gave 961, 863 and 734: unresolved, so not applied.

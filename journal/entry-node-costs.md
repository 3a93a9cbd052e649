# What an entry node's work grows with

Four bugs had one cause: work grew with something other than the work that was due. This lists the periodic tasks and the paths of a request,
to find more. The brief's size is 900 running streams on nine entry nodes. Times are CPU time from one run on shared cores, at that size and
at ten times that. A row without times was only read.

## Periodic tasks

| Task | Interval | Grows with | Brief's size, and ten times |
|---|---|---|---|
| Drivers' heartbeats, followers' checks | 0.5 s, 0.25 s | Running requests of the node and of its groups. At most 512 have no client. | See `closed_streams` below |
| Saved progress | 1 s | Followed requests, up to 8 KiB each, and new tokens | 0.7 and 7 ms, 0.26 and 2.6 MB, for 300 and 3,000 |
| Usage report | 1 s | Limited names in use in the last 12 s, times peers | 0.6 and 8 ms with one peer, 4 and 43 KB, for 100 and 1,000 |
| Stream counts | 1 s | Names and users with a running request, times peers | 0.5 and 6 ms, if one node has them all |
| Cache generations | 1 s | Scopes with a DELETE, at most 4,096, times peers | |
| Activity report | 1 s | Pipelines and entry nodes | |
| Credits | 1 s | Pipelines in use | |
| Claims of outcomes | 1 s | Open claims | |
| Expiry of segments | 1 s | Cached namespaces, within 256 MiB | |
| Duplicates | 1 s | Shards, and unchecked DELETEs in shards with several groups | |
| Verification, expiry and anti-entropy of the log | 1 s, 10 s | One page of rows at a time. The check of `metadata` covers all segments of saved progress at once. | |
| A scrape of `/metrics` | The operator's | Every name that was ever used | 20 and 110 ms of wall time, 0.15 and 0.96 MB, for 1,200 and 12,000 |

## Paths of a request

| Path | Grows with | Brief's size, and ten times |
|---|---|---|
| Authentication, a turn at the parser, the response budget | Nothing | |
| A refusal by the body budget | Bodies in the budget, at most one for each connection | |
| Limits of a key | The name's requests, and one comparison for each running request of the node | 0.02 and 0.09 ms for a report |
| The wait behind other users' prompts | Names with a running request on the node | 0.4 and 3.8 ms, if one node has them all |
| Fair shares, only near the stream limit | Names and users with a running request in the cluster | 1.4 and 16 ms, if each stream has its own name |
| Abandonment, only at the node's limit | Running requests of the node | |
| A token, a resume, a read | The request's own tokens | |

Fair shares are the one remaining twin that matters: an overloaded cluster of ten times the size would spend 16 ms on each prompt, and
more entry nodes would not shorten that. Sorting the demands once for each report would remove it. That was not built.

## The benchmark

`benchmarks/load_scaling.py` runs in the simulator.

| Case | Sizes | Cost | Now | Before the fix |
|---|---|---|---|---|
| `closed_streams` | 1,000 and 10,000 | CPU time of a second | 142 and 233 ms | Not run |
| `shared_prefix` | 300 and 3,000 | CPU time of a request | 12.5 and 21.7 ms | Not run |
| `key_limits` | 1,200 and 12,000 | CPU time and bytes of a request | 10.3 and 10.0 ms, 11.9 KB at both | 16 KB at 120, 61 KB at 1,200 |
| `saved_progress` | 400 and 4,000 | Saved bytes of a token | 818 and 241 | 1,201 and 5,553 |

We did not profile the factors of 1.6 and 1.7 in the first two cases.

## Schema compilers

Two keys can still occupy all four compilers. The fifth process serves other callers' cheap schemas meanwhile, which
`tests/api/test_compilation_queue.py` shows, and an expensive one waits its turn. A name with several keys could take more than one key's
three compilers, and now cannot.

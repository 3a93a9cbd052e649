# What the fixes of stored requests cost a healthy cluster

The fixes after 0.5.0 add two indexes to the request log, a message for each finish report, and fields to several messages. Do
throughput or the pause after a fault suffer?

`benchmarks/targets.py small-chat kill entry-kill --side-by-side --fault-count 3` ran on an idle 32-core virtual machine, three times for
each commit in turn, with a new seed each time. All 18 runs pass `verify`.

| | 557b8101 | f0f01149 |
|---|---|---|
| `small-chat`, tokens/s | 487; 470; 494 | 512; 488; 503 |
| A stage is killed: p99 gap (ms) | 265; 274; 206 | 311; 177; 177 |
| An entry node is killed: p99 gap (ms) | 256; 321; 312 | 375; 315; 314 |

The ranges overlap, and the host delayed the release's runs more, so this shows no cost and no gain. Each bug's file has the cost of its
own fix.

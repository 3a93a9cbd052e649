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

## On starved cores

`benchmarks/saturation.py --seed 0 --cores 11 --output-tokens 96`, alternating on an otherwise idle machine. The runs vary too much to show a difference.

| Commit | Duration in s | Longest gap in s | `verify` fails | Groups |
|---|---|---|---|---|
| 557b8101 | Did not end in 420 s, on a host that took CPU time away; 93; 79 | 25; 25 | Neither | 99; 105 |
| 02288a25 | 154; 51; 101 | 56; 8; 33 | `durability` and `resume`; nothing; `resume` | 89; 70; 81 |

The later check of `durability` is stricter: see [key-accepted-in-two-groups](bugs/key-accepted-in-two-groups.md).

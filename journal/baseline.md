# The baseline

The tag `baseline` is commit 78ddc20. To measure it, install it in its own virtual environment and run:

```
python benchmarks/targets.py chat kill --duration-scale 0.75 --seed 9101 --node-command BASELINE/.venv/bin/stagewire
```

It ran once in this way, on 32 AMD EPYC cores, and passed `verify`. Steal time was 6% in `chat` and 1% in `kill`, which may overstate the
difference in `chat`. The three runs of 74a2bd8 were on another virtual machine, with under 1%.

| | 78ddc20 | 74a2bd8 |
|---|---|---|
| `chat`: tokens/s | 1,329 | 1,455; 1,494; 1,495 |
| First token, p50 (ms) | 405 | 283; 261; 266 |
| First token, p99 (ms) | 2,374 | 1,187; 1,033; 993 |
| p99 of each stream's longest gap (ms) | 465 | 212; 168; 167 |
| CPU time for each hop (µs) | 276 | 246; 225; 218 |
| `kill`: tokens/s | 803 | 1,381; 1,377; 1,367 |
| Fault gap, p50 (ms) | 5,781 | 134; 128; 134 |
| Fault gap, p99 (ms) | 12,965 | 207; 177; 185 |
| First token, p99 (ms) | 9,609 | 1,965; 1,490; 1,284 |

## The first measurement

It used a script that `targets.py` has replaced:

```
python benchmarks/fault_gap.py kill --fault-count 8 --seed 11 --node-command BASELINE/.venv/bin/stagewire
```

On 32 AMD EPYC cores, with 8 pipelines, 120 `chat` streams and a kill every 4 s:

| Seed | Tokens/s during the kills | Kill gap: median | p99 | Maximum | Completed streams |
|---|---|---|---|---|---|
| 11 | 936 | 4,826 ms | 10,820 ms | 10,822 ms | 199 of 199 |
| 12 | 853 | 2,876 ms | 9,011 ms | 9,576 ms | 219 of 219 |

Later commits are in [fault-gap.md](fault-gap.md). Throughput without faults is in [data-path.md](data-path.md).

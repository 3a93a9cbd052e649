# The baseline

The tag `baseline` is commit 78ddc20. To measure it, install it in its own virtual environment and run the current script:

```
python benchmarks/fault_gap.py kill --fault-count 8 --seed 11 --node-command BASELINE/.venv/bin/stagewire
```

On 32 AMD EPYC cores, with 8 pipelines, 120 `chat` streams and a kill every 4 s:

| Seed | Tokens/s during the kills | Kill gap: median | p99 | Maximum | Completed streams |
|---|---|---|---|---|---|
| 11 | 936 | 4,826 ms | 10,820 ms | 10,822 ms | 199 of 199 |
| 12 | 853 | 2,876 ms | 9,011 ms | 9,576 ms | 219 of 219 |

Later commits are in [fault-gap.md](fault-gap.md). Throughput without faults is in [data-path.md](data-path.md).

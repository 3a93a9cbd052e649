# Recovering a dead stage's state

A dead stage takes its KV rows with it, and no stream of its pipeline can continue until some machine has them again.
The target is a fault gap of 300 ms. Three designs were built:

| Design | Before a fault | After a fault |
|---|---|---|
| Replay | Nothing. | Every stage of another pipeline, or of the repaired one, recomputes from position 0. |
| Retained activations | Each stage keeps the activations that it sent. | Streams wait for a replacement, which alone recomputes, from its predecessor's activations. Stage 0 needs only the token ids. |
| KV copies | Each stage copies its blocks to a standby pipeline, or to its successor if there is none. | The standby continues, or the replacement fetches the blocks. |

Commit `df3c769` has all three behind `[stage] recovery`, with `benchmarks/recovery_designs.py` and a simulator test of
which stages recompute. The next commit removes all but KV copies. The runs used the same changes on top of `3705066`,
with the fetch fix described below.

## Method

Real processes in network namespaces: 4 stages and 6 `chat` streams per pipeline, 2 entry nodes, 64 KiB activations and
default delays. That is half the default stages and 40% of the default streams, to limit the memory of retained activations.
Each run kills one stage (index 1, 2 or 3), which held 2,900 to 13,400 positions. Designs alternate, with three runs
for each cell. The 32-core machine had unrelated work, so each row gives its load average, and small differences mean nothing.

All 2,868 streams of the 72 runs completed and equalled the reference.

## Three pipelines

The replacement starts 1 s after the kill. Cells hold the longest fault gap of each run, in seconds.

| KV per token | Replacement's link | Replay | Retained activations | KV copies | Load |
|---|---|---|---|---|---|
| 256 B | fast | 1.50, 1.58, 0.84 | 8.5, 8.6, 8.2 | **0.12, 0.15, 0.24** | 48-92 |
| 256 B | 300 ms | 1.61, 0.95, 0.80 | 35.6, 32.3, 25.1 | **0.12, 0.09, 0.11** | 13-77 |
| 64 KiB | fast | 1.40, 3.55, 1.55 | 9.8, 8.7, 9.0 | **0.46, 2.05, 0.39** | 19-89 |
| 64 KiB | 300 ms | 1.08, 1.34, 1.08 | 24.0, 24.4, 21.9 | **0.54, 0.53, 0.38** | 19-73 |

Only retained activations need the replacement. It is wired 7 s after the kill at best, because the dead stage holds its
name until it is declared dead. The two runs above 30 s failed the `resume` promise.

## One pipeline

The replacement starts 10 s after the kill, so the fault gap is 10 s more than shown. Cells hold the seconds from its
start until the last stream resumed. Wiring takes about 0.5 s of that on a fast link, and 3.9 s on the slow one.

| KV per token | Replacement's link | Replay | Retained activations | KV copies | Load |
|---|---|---|---|---|---|
| 256 B | fast | 1.3, 2.2, 1.2 | 1.1, 2.2, 2.1 | **0.5, 0.7, 0.8** | 50-93 |
| 256 B | 300 ms | 16.2, 22.5, 16.6 | 17.6, 25.4, 28.4 | **8.9, 11.3, 10.1** | 13-94 |
| 64 KiB | fast | 1.5, 3.3, 2.0 | 1.9, 3.2, 1.9 | 1.3, 7.5, 1.5 | 23-89 |
| 64 KiB | 300 ms | 16.9, 21.8, 17.4 | 15.1, 23.5, 16.3 | 17.7, 31.6, 25.6 | 17-85 |

## Bandwidth and memory

| | Replay | Retained activations | KV copies, 256 B | KV copies, 64 KiB |
|---|---|---|---|---|
| Extra bytes per position and stage, with no fault | 0 | 0 | 254 (0.4% of an activation) | 65,100 (99%) |
| MiB sent to recover, on all links | 743-2,108 | 252-650 | 6-14 | 9-14 with a standby, 330-590 with none |
| Positions recomputed, on all stages | 15,900-45,000 | 4,100-10,500 | 130-280 | 160-290 |
| Extra MiB per stage | 0 | 145-430 | 0.9-2.3 | 356-576 |
| Stage RSS in MiB, 256 B | 74-79 | 391-521 | 75-81 | |
| Stage RSS in MiB, 64 KiB | 696-910 | 989-1,352 | | 1,149-1,504 |

Two cases lie outside these ranges:

- With retained activations, three pipelines and the slow link, streams resumed on the repaired pipeline and then moved
  to a fast one by a full replay: 1,236 to 2,553 MiB in all.
- With 64 KiB copies, the run with the 2.05 s gap opened 68 hedges for late heartbeats. It had copied each row 2.1
  times before the kill, and sent 1,055 MiB after it. An earlier trial with 8 streams per pipeline, at load 107, opened
  78 hedges and had a gap of 8.1 s. A change of standby restarts a copy from block 0, which may sustain the overload.
  That explanation is untested.

## Decision

KV copies win at the default KV size in every case, and are the only design within 300 ms. They cost 0.4% more traffic
and about 2 MiB per stage. Replay remains as the fallback, since it is what an attempt does when it finds no blocks.

When a KV row is as large as an activation, copies double the traffic and miss the target, but with a standby they still
cut the gap to about a third. With no standby they gain nothing, and behind the slow link they were the slowest design: the
same bytes must reach the replacement, and the predecessor also sends its own copies there again. One run took 31.6 s
for 8,900 positions, so that is about the limit of the 30 s promise at this KV size and link.

Retained activations never win clearly. They save three quarters of the recomputation, but not time, and they tie the
streams to the broken pipeline.

Later work on these two cases is in [large-kv.md](large-kv.md) and [distant replacement](membership-bugs.md#a-replacement-behind-a-long-link).

## Wrong guesses

- Replay into one stage was expected to be several times faster than replay through four. The stages of a pipeline
  replay concurrently, and the same activations cross the replacement's link either way. A fetch also waits a round trip
  for each 8 MiB, whereas prefill has a sliding window.
- The first runs on the slow link measured a bug. A fetching attempt was not reported as advancing, so another entry node
  took each stream over up to three times and repeated the transfer. A 10 s deadline on the whole fetch then forced a replay.
  With 64 KiB copies that took 24.8 s and 904 MiB. Eight bulk lanes instead of four gave 23.1 s, and also not copying
  fetched blocks back to their source gave 23.0 s. Adding progress reports and a timeout per reply gave 14.0 s and
  303 MiB (`e75a587`). Each figure is one run of about 4,500 positions, at load 83 to 111.
- A replacement that joined while the dead stage was still a suspect claimed its name 12 s late (`4a1756d`). After that
  fix, 2 of the 18 replacements that started 1 s after the kill on fast links still took 16 to 17 s instead of 6 s.

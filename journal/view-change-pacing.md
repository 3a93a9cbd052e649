# Pacing view changes

## Problem

A group that would not survive another loss started its change at once. With three entry nodes that is every group, and a
[slow disk or a large log](bugs/slow-disk-keeps-groups-sealed.md) then kept them sealed for longer than any call waits. With 480 stages on 16 cores
and no fault, 27 changes sealed their groups for 10 to 22 s each.

## Decisions

- **Order.** A group that does not serve starts at once, since a change can only help it. Groups at risk come next, and then the others.
- **A window instead of a constant.** One change at a time would waste the fsyncs that concurrent changes share. So the number of changes of groups at
  risk doubles with each round, and halves after a seal that is over 0.5 s and over 1.5 times this repair's shortest.
- **Reads pass a seal.** A majority that has accepted no successor proves that none is chosen. So a read waits for one of the three steps. In the model,
  400 seeds do not notice if a member also answers after its acceptance; `test_sealed_reads.py` does.
- **Timeouts follow reply times.** The caller remembers each store's longest recent reply, with a half-life of 10 s and a limit of 5 s. Status calls keep
  their timeout and end the other calls, so a lost node is detected as before, unless there are so many peers that status calls are rare.
- **Starved members postpone a rebalancing,** until the view is 10 minutes old. Reply times would be the wrong signal: the rebalancing's own copies raise them.
  This was tested only in the simulator.

Votes were not moved to the control lane: their replies can be large, and a timeout there marks the store as silent.

## Results

The parts were not measured separately. `benchmarks/request_log_repair.py`, one run each, before and after:

| Case | `repair_s` | `max_read_s` |
|---|---|---|
| Processes | 0.2, 0.44 | under 0.03 |
| 50 ms | 0.41, 1.16 | 0.21, 0.08 |
| 400 ms, 64 Mbit/s | 3.09, 3.09 | 2.0, 1.2 |
| 20 ms, 64 Mbit/s, prompts of 256 KiB | 3.47, 2.78 | 1.15, 0.06 |
| 400 ms, 64 Mbit/s, prompts of 256 KiB | 6.9, 6.9 | 2.57, 1.2 |

On real processes with 1 s fsyncs, 3 of 600 reads and 18 of 600 prompts got 503, and 36 of 64 groups had changed after 120 s. A seal there needs three fsyncs, which
is about a call's timeout. With 100,119 requests and busy cores, no call failed, and the longest took 1.9 s.

With 3 s fsyncs on two of three disks, a prompt now gets its 200 after up to 12 s. It used to get 503 after 6 to 14 s.

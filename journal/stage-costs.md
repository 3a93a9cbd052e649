# What the work of a stage grows with

Read from the code, to find work that grows with something other than what is due. S is the open sequences or attempts,
B the blocks of one sequence, C the idle conversations, and R the retentions: one for each request that this stage has a
copy of, or that lost its attempt within 120 s.

## Periodic tasks

| Task | Interval | Grows with |
|---|---|---|
| `TokenArchive.evict_outputs` | 1 s | The expired outputs |
| `BlockManager.expire_blocks` | 1 s | R, the distinct seconds in which blocks expire, and the blocks that are due |
| `SequenceTable._count_overhead_bytes` | 1 s | S + R + C |
| `ConversationKeeper.check_holdings` | 1 s | C, or C log C while over the limit or while copies wait |
| `DiskTier._update_budget` | 5 s | Constant. A truncation visits all blocks on disk. |
| The bulk links' timeouts, and the health check | Fixed | The links, and constant |
| A heartbeat's report | Each heartbeat | S + C, for the requests without a complete copy |
| Stage 0's deadlines, plan and status | Each heartbeat | S, and the micro-batches in flight. The status is sent to each subscribed entry node. |
| `StandbyCopies._release_former_copies` | 0.2 s, while any are due | The sequences that have changed their standbys |

## Paths of a request

| Path | Grows with |
|---|---|
| Admission on stage 0 | S, and log S comparisons of a long prompt |
| Starting a waiting attempt | S for each one that starts, so S² for a burst |
| Opening a sequence | Its prompt, at most 8 digests of it for earlier turns, and C to find those |
| A token | Constant. Stage 0 visits S for each micro-batch that starts a block. A suffix search is bounded. |
| Sealing a block | Constant, and the blocks that it evicts. R if a copy is evicted. |
| A frame of copies | n log n in the pending transfers to that stage |
| Closing a sequence | B, and S on stage 0. A release runs in slices of 512 blocks. |
| Keeping a conversation | B on both holders, also for a shared prefix, and C for each answer |
| `FindTokens` after a takeover | S, and the archived outputs |

C was bounded only by the requests of 15 minutes. It is now [bounded by the budget](bugs/stage-exceeds-kv-budget.md) too,
which a large budget does not reach.

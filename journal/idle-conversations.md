# Copies of idle conversations

A finished request's copy was the first thing that a standby evicted, and nothing restored it. Two replacements 16 s apart
cost a conversation of 100,000 tokens its whole state.

## Who restores, and who finds the copy

| Option | Why not |
|---|---|
| Entry nodes track each conversation's holders, and order copies | Every entry node would need the state of every stage, and a restarted one has none. |
| Copy only to the next holder of the lost name | A replacement may take 40 s, with a loss every 15 s. |
| Ask every stage of that index at each long miss | 60 connections for each stage, mostly for first turns that nothing has cached. |
| **The remaining holder copies to a peer in rendezvous order, and a miss asks the first 16 in that order** | Chosen. It searches only if the entry node expected a long prefix. |

With two holders, no coordination is needed: a stage acts only when it is alone. Three holders would need that, and were
not built. So one idle copy was not compared with two.

A copy's expiry is sent in the receiver's own clock, from the time in its answer to the query. A lifetime that counts from
the arrival would let a paused stage keep a prompt beyond the 60 s of `store: false`.

## Results

Simulated `agent` with a loss every 15 s, seeds 1 to 3. Bytes are relative to those of the KV rows that the stages computed.

| | Reused | Running copies | Idle copies | Fetches |
|---|---|---|---|---|
| 3 pipelines, pauses of about 60 s, no restoration | 84%, 75%, 77% | 3.2 to 3.6 | 0 | 0.3 |
| The same with restoration | 99.9%, 99.9%, 99.3% | 4.1 | 2.6 to 3.3 | 0.2 to 0.4 |
| 6 pipelines, pauses of about 4 s, standbys chosen anew for each turn | 99.9% | 3.6 to 4.7 | 0.3 to 0.4 | 0.2 to 0.3 |
| The same, keeping the standbys | 99.9% | 2.7 to 3.2 | 0.3 to 0.7 | 0.3 to 0.5 |

A running request has two standbys there, and these clusters lose one of 6 or 12 stages at each fault. Each loss costs the lost
stage's idle conversations once, on one link. Without faults, six turns on six pipelines sent 4.2 times the conversation with
rotating standbys, and under 2.2 times with kept ones.

Real processes: `stagewire chaos --workload agent` with 3 pipelines of 2 stages, activations of 16 KiB, 3 conversations near
110,000 tokens, 6 `chat` streams, and 6 kills 15 s apart. One run each on 4 shared cores. The host was much busier during that
of 0.4.3, which inflates its times.

| | 0.4.3 | Now |
|---|---|---|
| Reusable tokens that were reused | 34% | 100.0% |
| Later turns' first token: p50; maximum | 11.6; 21.7 s (12 turns) | 0.26; 1.5 s (23 turns) |
| Fault gap | 184 ms | 106 ms |

## Limits

- Copies count like any cached prefix, so they halve the conversations that fit. Evicting them first would keep more
  conversations, but with a disk it would drop them before they are written.
- A copy that was evicted for lack of room is not restored, because each restoration would evict another.
- The length limit of 4,096 tokens does not depend on the load. A limit of 1 s of predicted replay would include every chat
  prompt on saturated cores, and add work there.
- The first test of a new entry node passed without the fix, because the request happened to open on a holder.

## A drain ignored idle conversations

A draining stage waited only for the blocks of running requests. In a rolling restart, the second holder could exit before it
had restored the first one's copy, which lost 8 of 8 conversations in one run. The draining stage now offers each conversation to
its other holder again. That one confirms it and restores a copy, or answers that it drains too.

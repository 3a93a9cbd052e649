# The simulator

## Problem

The promises concern rare interleavings of faults. A run on real processes takes a minute and cannot be replayed.

## Design

- **One event queue, with an asyncio loop for each process.** The product keeps its tasks and timeouts. A single shared
  loop could not pause or kill one process, or give it its own clock.
- **Checks observe from outside the mechanism.** The event log's `last_processed_at` comes from the fence itself and is
  rate-limited, so a wrapper around the model also sees every forward pass. `recorded_on` is the node's own claim, so
  acceptance is checked against the fsynced disk images.
- **A disk is two serialized SQLite images,** one written and one fsynced. Power loss and backups are assignments.
- **Long compute delays instead of long outputs** keep streams open across faults.

The target was 0.5 CPU-seconds per seed. The first version took 0.52 (600 seeds). With KV blocks, hedging and more faults
it took 0.70 (2,500 seeds, on a machine with a load of 45 to 70 on 32 cores), for 55 s of virtual time and 15 faults. The
profile is flat: the largest entry, the scheduler's loop, has 5%.

## Wrong guesses

- **Random faults would exercise the lease wait.** With it removed, 0 of 200 seeds broke I4: declaring a death takes longer
  than a lease. Address reuse, 0.2 s suspicions, duplicate stages and faults triggered by recovery steps were added
  together. Then 4 of 127 seeds broke I4 without the lease wait.
- **Random faults would exercise the position check.** With it removed, 0 of 200 seeds broke I5. TCP never duplicates, and
  a lost connection ends the epoch before a later position is sent. Its test duplicates activations above the transport.
- Without the epoch fence, 2 of 200 seeds broke I4; without the resume index, 120 broke I8; with a quorum of one, all broke I7.

## Bugs found

A seed's behaviour changes with the code, so these seeds no longer show them.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| All | Every replica write raised | `ReplicaTable` called a method that it lacked. | Add it. |
| 70, 353, 423, 546 of 600 | 404 for an accepted request | "All stores but one deny it" assumes that the second copy is on a store that answered. It was on one that had just joined, or that this side had retired. | Every store must deny it. |
| 436 of 800 | A request decayed to one copy, and was never repaired | Anti-entropy changed a row's holders without updating the in-memory index that repair reads. | Update the index. |
| 176 of 800 | A request stayed `queued` for ever | With all disks full, an outcome that no store had recorded still removed the replica. | Keep the replica. |
| 13 of 800 | No token for 40 s and more on a healthy cluster | With KV exhausted, a reopened attempt waited until other streams finished. | Preempt the oldest attempts once one has queued for 10 s. All 13 then passed. |
| 1723, 1838, 3125 of 3,500 | `stage_unavailable` after 26 to 50 s | The client inherited the stall timer, or the failure, of a cut-off second driver. | A client with newer tokens resets the timer once. A driver ignores another's failure. |
| 3590 of 2,000 | 404 for an accepted request | An isolated node retired a live store 0.7 s after the cut. | Retire a store only after membership declares it dead. |

One class of 404 remained: two stores accept a request while the asked node has never heard of either, or has retired both
across a partition. The run counted these seeds and did not fail them: 28 of 5,000. That class was
[narrowed later](request-log-replication.md#narrowing-the-false-404).

## False alarms

- 36 of 240 seeds broke I4 by about a second: the check compared a skewed wall clock with the true time.
- A refusal "after 0.0 s": the client attached late, and received old tokens together with the failure. A backlog token
  now counts from when it was generated.
- A cancel of a request that had already failed was taken as an acknowledged cancel.
- Final lookups got 503 directly after a cut had healed, while TCP was still in its retransmission backoff.
- Seed 94 ended with a completed request reported as failed. The injector had destroyed both disks with the outcome, while
  the third holder was cut off and could not be repaired. It now counts only copies that have the outcome.

## 10,000 seeds on one commit

At a51da41, seeds 0 to 9,999 took 153 CPU-minutes, with 157,106 faults and 4.5 million tokens. 9,999 pass, 23 of them
with a 404 under the roster's stated limit.

Seed 3896 failed. An entry node that was cut off took a request over, and recorded `stage_unavailable` after
its own 60 s. Meanwhile the client's entry node produced 4 tokens and then lost power. The recorded failure stood, so the
client got it 30 s after its last token (79 s of pause in all). Such a failure is
[now discarded](request-log-replication.md#a-failure-that-a-later-token-disproves). With that change alone, the seed passes.

## With no exemption for a 404

Since a 404 [needs the seeds' confirmation](request-log-replication.md#asking-the-seeds-before-a-404), any 404 for an
accepted request fails a run. The first 10,000 seeds then had none, and one other failure. In seed 2721, a cut-off driver
with a full disk completed a stream, and then lost that outcome to a cancel from the other side. Its replica now keeps a
completion until a store records it.

| Commit | Seeds | Failures |
|---|---|---|
| afdd377 | 10,000 to 16,999 | 0 |
| 199754e | 0 to 9,999 | 0 |
| 369bdfc | 0 to 1,999 | 0 |

Seeds 0:10000 also pass at ec49d2b, after replays became movable: 156,811 faults and 4,462,169 tokens.

## After the scheduler rewrite

A seed now takes 1.2 CPU-seconds, or 1.6 on a loaded machine. The profile is still flat (largest entry 3.5%), and running
without the garbage collector gained nothing, so no seed was made cheaper.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 105, 315, 1182 | A prompt never got a token | With one stage that is faster than a frame's overhead, the batches that fit in the ring rounded to 0. | At least one fits. |
| 1170 | 404 for an accepted request | Two drained stores restarted with an older roster version than their own retirement. The asked node knew both processes, but did not wait for retired stores. | A new process makes its store active, and every peer must deny a request. |
| 4532 | An accepted request was deleted | Of two holders, one got an empty disk, and the other restarted with its clock 2 h ahead. It took the empty store's denial as proof that the request had ended and expired. A real outage of over an hour has the same effect. | Only a store that has run for a retention period can show an expiry. |
| 3390, 3457, 3906, 4300, 5904 | None: they passed, in 27 to 126 CPU-seconds | With KV full, two requests without clients preempted each other 1,800 times a second. `OpenAttempt` came first, and the message that marked it preemptible second. | `OpenAttempt` carries the flag. A new check limits a request's attempts. |

Sorting the seeds by CPU time found the livelock that no check saw. Sorting them by their most frequent event found two
bounded bursts, which were left: a client that retries a failing request while no quorum can record its failure (54
attempts in 5 s), and a driver that reopens its attempt for each relayed batch that a healed cut delivers (24 at once).

Reading around seed 4532 gave two more losses of its kind:

- The clock was 2 h ahead because the previous run had saved its offset during a step, and the restart reverted the step.
  On every holder at once, that expired finished requests. A store now assumes the shorter of the two possible downtimes.
- A `store: false` request that had run for over an hour lost its copy at any restart. The limit now applies to the
  store's downtime.

Rejected for 4532: asking whether the denying store's clock agrees. It does after a real outage, and the request is
still lost. The chosen rule can instead rerun a request that has ended and expired, if all other stores are new.

Seeds 1482 and 2036 were false alarms. A request that fails on every pipeline had failed on a ready one, and its client
received that result during a later outage, which the check took for an early refusal. The check now exempts only
`generation_failed`, and only for such a request with a failed attempt outside every outage.

| Commit | Seeds | Failures |
|---|---|---|
| f2f40b4 | About 0 to 3,300 | The two false alarms |
| 9312bce | About 3,000 to 7,860 | 0 |
| c4cc414, with small activations on slow links again | 0 to 9,999 | 0 |
| 4958933 | 0 to 9,999 | 0 |

The last row took 199 CPU-minutes, with 161,275 faults and 4,315,711 tokens.

## Seeds for the request log

The simulator passed 10,000 seeds while the log of 0.4.3 lost requests with their site, reverted cancels and served deleted
answers. It exempted four or more stores from the finality check, compared no token count and no end of a stream, and had
neither firewall resets nor a third site. Seeds from 1000000 add these. Lower seeds keep their schedules.

| Version of the seeds | Log | Result |
|---|---|---|
| First, 69f6267 | 0.4.3 | 141 of 200 fail: 132 by a token count, 3 by a reverted cancel, 2 by a deleted request that is served, and others by the end of a stream. Of 37 seeds with distant sites and rare faults, 13 accept a request at one site. |
| The same | Groups, at its first run | 10 of 400 fail, from four bugs: a resume from a proposal's record, which has no prompt; a blocked group that `status` did not list; a running stream that a majority's refusal ended; and an acceptance with one copy during a drain. |
| The same | Groups, with any two members as a quorum | 0 of 16 seeds with five nodes and partitions report a changed status. |
| Final | The same mutation | 8 of 16 do. |

The first version was blind because 28 requests spread over 64 shards: most created their group during the fault, on their own
side. Two thirds of the seeds now use one or four shards, and clients revisit earlier requests throughout.

A site was lost once in 300 seeds, since a loss needs a repaired cluster and other faults leave none. A fifth of the seeds now
have only losses, and get no operator.

No seed of 24 detects the removal of the marker: a restored store and one that missed a write must be the only two that
answer. A scenario in `test_mutations.py` covers that.

## A duplicate run counted as a leak

Seed 223 reported a running request 40 s after its last client had finished. One key had been accepted in two groups, and the run that
no client followed was a request without a client: it had waited for 250 s behind the others on a small KV budget, and was getting a
token every 0.7 s. The leak check requires that every request has finished, but the run had waited only for those that clients knew.
It now also waits for such a duplicate while that gains a token every 10 s. One that stands still is reported as before.

# A site's loss on saturated cores and congested links pauses streams (open)

**Found by** an independent tester (a model).

**Symptom.** Release 0.5.0 paused streams for 39 to 165 s after the loss of one of three distant sites, on a saturated
host. The tester left no script. `benchmarks/congested_sites.py` has the same shape. Its row sizes and its schedule are
assumptions, and the longest gap of 0.5.0 in it was 29 s, so it does not reproduce the worst of those runs.

## Figures

105 processes on 17 cores, with activations of 32 KiB and the loss after 25 s of load. Streams count as open 45 s after
the cut. "Later" is a91d886e, which has the fixes of the request log and of the routes. A gap includes the wait for a
stream's end. The first run of 0.5.0 lost about a seventh of its CPU time to other tenants of the host.

| | 0.5.0, seeds 4 and 5 | Later, seeds 4, 5 and 6 |
|---|---|---|
| Longest round trip on the 200 ms link, in s | 9.8, 4.6 | 6.3, 3.7, 3.8 |
| Longest gap, in s | 29, 22 | 18, 28, 32 |
| Longest wait for a first token, in s | 113, 51 | 46, 58, 45 |
| Moves and hedges of that request | 9 and 1, 6 and 5 | 4 and 1, 14 and 0, 4 and 4 |
| Open streams | 3, 0 | 3, 2, 9 |
| Groups that accepted a request or changed their view | 227, 214 | 264, 201, 216 |
| Responses with 503 | 971, 546 | 766, 622, 638 |
| Live nodes that were declared dead | 95, 29 | 29, 29, 17 |
| Nodes that logged `advertise_unreachable` | 3, 0 | 0, 0, 0 |
| Runs in which a key ran twice | seed 5 | none reported first |

The output and the epochs were right in every run, and `resume` failed in every run. The script prints only the first
violation of each promise, so an open stream could hide a key that ran twice.

Five earlier runs, with 16 to 64 KiB and 20 s after the cut, agree. 0.5.0 had gaps of 18 and 16 s, and first tokens after
42 and 36 s. The later code had gaps of 16, 21 and 26 s, and first tokens after 46, 47 and 66 s (the last with 64 KiB).
So only the false `advertise_unreachable` has gone. The pauses have not measurably changed.

Two runs of the later code with 81 processes on 10 cores of a shared machine were worse: a prompt still had no token after
120 s in each, and 11 and 48 streams were open 40 s after the cut.

## Causes

- **The links queue for seconds, also before the loss.** A probe that no node handles takes 3 to 6 s instead of 0.2 s.
  The 503s begin with that queue, before any fault. It probably also causes the false deaths and the further groups.
- **An interrupted prompt keeps moving.** Every longest wait for a first token belonged to a prompt of 30,000 tokens. One
  waited 95 s for a prefill of 21 s, and was moved at 22, 24, 26, 34, 41, 43 and 52 s. The ordinary rule doubles its
  evidence with each move, and cannot move that often. The rule for urgent inputs in `_decide_move` can: its delay is
  0.25 s times the number of moves plus one, whatever the round trip. A hedge or a takeover sets `was_interrupted`, a
  takeover resets `move_count`, and `_is_move_cheap` holds for a prompt with few stored positions. Statuses that are
  seconds old then make another pipeline look better again and again. This was read from the events and the code, and no
  experiment has confirmed it.
- **A stream's end comes late.** In a run with 81 processes on 10 cores, eight streams waited 15 to 24 s after their last
  token, and `request_finished` came as late. The end waits for the request log, whose writes share the queue with KV
  copies. The gap of 32 s above had no pause in its timeline and no attempt, so it was probably such a wait. Some of
  the open streams of the smaller run had been sent a cancel, and still received tokens.
- **A conversation behind the cut waited 22 to 28 s,** in both versions: 12 s for the cut, and the rest after a restart
  at its end.

**Fix.** None. The next thing to try is a delay for urgent moves that grows with the pipeline's ring time. That rule also
decides `tests/pipeline/test_mass_replay.py`, which has a margin of under 1 s.

**What failed.** With 57 or 81 processes and activations of 8 or 16 KiB, no gap exceeded 10 s, and no live node was
declared dead. With 64 KiB the first prompts alone take a minute on saturated cores.

**Test.** `tests/gate/test_congested_sites.py`, which is expected to fail, and runs only with `TEST_CONGESTED_SITES` set.

# Fault scenarios on real processes

The simulator has no kernel, no CPU contention and no HTTP client. `tests/scenarios/` and `benchmarks/flapping.py` cover
those. All figures are from one 32-core machine that other jobs overloaded, so each has its load average.

## Flapping

32 stages in 4 pinned pipelines, 8 of them behind links with 200 to 400 ms round trips and 0.5% loss each way. All
spin, confined to 8 cores: four stages and two busy loops on each, which is harsher than one stage for each core.
The workload is `chat`. Crashes are silent, and timed to the first declaration.

| | Default | Plain SWIM | Default, light load |
|---|---|---|---|
| Commit | ca8e192 | 4a5d600 | c3d787f |
| Streams, duration | 60, 10 min | 60, 10 min | 16, 8 min |
| Load average, mean and maximum | 98, 164 | 90, 126 | 75, 113 |
| Suspicions, false deaths, rewirings | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Six crashes declared after | 7.0 to 8.3 s | 6.8 to 8.5 s | not run |
| Requests | 251 | 230 | 126 |
| Hedges, takeovers, moves off a slow pipeline | 9, 13, 38 | 11, 15, 46 | 0, 2, 20; and 23 moves for backlog |
| First token after more than 30 s | 50 | 56 | 3 |
| Abandoned after 120 s with no first token | 45 | 10 | 0 |
| Longest gap between two tokens | 3.3 s | 4.3 s | 1.9 s |
| Repeated work, of all causes | unknown | at most 6.8% | 0.47% |

On fast links without saturation, 12 crashes were declared after 7.1 to 8.3 s (load 43 before the crashes), and with
plain SWIM after 6.2 to 6.9 s (load 150).

- **Wrong guess: plain SWIM would flap here.** It did not. The kernel soon schedules the thread that answers probes, and
  a 400 ms round trip fits in a 500 ms timeout. The baseline also keeps two rules that have no setting: a second direct
  ping, and any datagram counting as an ack. So this scenario does not separate the detectors. The stalls of seconds in
  membership-detection.md do.
- **Both runs with 60 streams failed the `resume` and `durability` checks, through overload.** The first processed about
  500 positions/s. Admission derives its limit from the configured delays, so it sent no 429, and prompts queued for minutes.
  No text was wrong. The `durability` failures that the runs printed are streams that the client abandoned.
- a02c463 then made routing and admission follow the prefill backlog. The run with 60 streams was not repeated with it.
- **The light run has that change, and still failed `resume` for 2 of 126 requests.** Both are prompts of about 4,080
  tokens, which were moved for `backlog` in the first 1.5 s after the links turned slow. Their first tokens came after 46
  and 57 s, and both then moved back to their first pipeline as the faster one. Probably the target's rate was not yet
  measured. Nothing moved them again during the prefill. Rule S9 now moves a queued prompt that would be late.
  No repetition of this run is recorded here.
- The first run reported 24% of repeated work. That figure counted all the work for abandoned streams, so the benchmark now
  gives none in that case.

## What the scenarios found

| Symptom | Cause | Fix |
|---|---|---|
| A prompt of 4,077 tokens waited 57 s for its first token, among 8 streams (load 150). | Scheduling latency held the prefill window at its minimum: 48 positions in each 0.14 s lap. The oldest prompt got a quarter of that. | ffdbad7. The entry node scenarios then waited at most 18 s (load 110 to 125). |
| On the side of a split with no pipeline, requests were refused after 76 to 82 s, not 60. | The client took a 503 for one request as a node's ill health, and alternated between the two holders. Each takeover lost part of the stall timer. | b6d2550: 60.4 s. A client that alternates on purpose can still defer its own refusal. |
| A replacement that joined while its predecessor was a suspect claimed the name 12 s late. | It ignored the verdict, because its own suspicion was under 2 s old. | A node accepts the death of a member that it has never seen alive. |
| A new process at a retired address logged no rejected probe. | No event existed. | `datagram_rejected` with `wrong_recipient`. |
| An isolated entry node logged `unhandled_exception`. | The client had disconnected, so nothing retrieved the error of the shielded submission. | The route retrieves it. |
| When the only pipeline stalled, 8 streams had 12 needless takeovers. | Holders counted a late pipeline as usable. | They no longer do. |

## Tests and checks that were wrong

- A process at a retired address with only itself as a seed never joined. That is intended: a recycled address must not
  merge two clusters. The scenario now gives it real seeds.
- `resume` failed for requests accepted on the side of a split with no pipeline, because the other side reported one
  ready. The check now starts their deadline at the heal. The scenario instead requires their refusal within 62 s.
- Waiting at most 40 s for 1,200 tokens before a fault was a speed test. The timeout now applies to each token.
- A kill 5 s into the run found 8 of 15 streams in their first prefill. The other 7 resumed 2.5 s after the replacement
  started, and those 8 after up to 16.3 s. The kill now follows 3,000 tokens, and the 5 s limit still covers every stream.
- The blocked link was once in a pipeline with no stream. It is now in the busiest.

## Results

At 0812c49 all 28 scenarios passed, in 12 min 37 s with 4 workers. The load average was 80 to 110, except where stated.

| Scenario | Measured |
|---|---|
| Replacement 40 s late | 15 streams resumed within 1.4 s of its start |
| No replacement | Refused after 60.7 to 60.8 s |
| Joiner with a view 10 s old | Wired to the current successor 0.4 s after it reached the cluster |
| New process at a retired address | 21 and 22 connections and datagrams rejected |
| Stage 3 or 7 wakes after its replacement | 394 and 390 activations rejected, none processed; claim lost within 0.1 s |
| Acceptor dies after the 200 | Taken over after 0.4 to 0.5 s, or 2.0 to 2.1 s if the loss is silent |
| Every entry node replaced (2 or 3; kill or drain) | All of 34 to 38 requests retained in each |
| One disk fills, or all three | All 52 and 32 requests retained across a restart of every entry node |
| Entry node isolated, or alone | Only 503 for 30 s, within 2.1 s and 0.3 s |
| 5-minute split, pinned or free stages | One membership 0.5 and 0.8 s after the heal (load 47 and 59) |
| Seeds restart together; a split heals with every seed gone | One membership after 1.4 s and 0.5 s |
| Blocked link, with a second pipeline | Longest wait 8.2 s, first tokens included |
| Blocked link, with a spare | Longest wait 15.0 to 19.9 s; 18.4 s for the link from stage 4 to stage 0, added later |
| Blocked link, with neither | Refused after at most 61.1 s; ready 1.0 s after the link returned |

At 22cef15, the 27 scenarios other than the 5-minute splits passed.

## The 5 s limit covers every stream

For a time, the scenario that kills a stage during the first prefills applied its 5 s limit only to streams that already
had a token. It covers all 15 again: they resumed after 3.07, 3.07 and 3.10 s on 32 cores. On 2 cores the remaining
prefills take 7 to 9 s, and the scenario fails.

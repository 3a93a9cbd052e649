# From 29 to 980 machines

Stages ran on 1-core virtual machines and entry nodes on 2-core ones. Their network is a tunnel in user space that
shares that core. Each line is one run.

## The link binds

A plain TCP chain through 8 machines carried 503 to 531 activations/s on 29 machines, 236 to 945 (mean about 590) with 60
chains at once, and 849 on 2-core machines. `chat` needs 5.7 positions per token, so 60 pipelines are bounded near 6,200
tokens/s before any encryption or compute, against 11,300 for the configured delays.

## Runs

| Machines | Commit | Run | Result | What followed |
|---|---|---|---|---|
| 29 | 3732306 | `decode` | 93.9% of the roofline; a 5 ms sleep woke 200 µs late | The timer expires early and spins. |
| 29 | 3732306 | `chat` | First tokens after 12 s (p50) and 61 s (p99), with prompts served in rotation | Shortest remaining first. |
| 38 | 94b127e | `churn` | Prompts waited 53 s on one slow pipeline | Routing by backlog. |
| 499 | c3d787f | `decode`, pinned | 10,997 tokens/s; 11 to 28 streams per pipeline | Routing ignores slowdowns below 1.5. The 980-machine run shows no gain from that. |
| 499 | c3d787f | `chat` | 3,390 tokens/s; 149 waits over 30 s | Tighter admission. |
| 499 | e75a587 | `decode`, free, two sites | 8,140 tokens/s | The load began while the planner regrouped by site, and regrouped pipelines stayed empty. A slow pipeline's streams now get a fast standby. The same cluster made 10,900 two minutes later. |
| 499 | e75a587 | A third cut off for 90 s | 60 pipelines ready 12 s after the heal began, 10,700 tokens/s after 20 to 25 s | The planner moved 130 nodes while members revived; it now waits 2 s. Two entry nodes also crashed on a missing attribute, in a commit that had not been type-checked. No stream was lost. |
| 499 | 39b8900 | `churn`, 10 minutes | 9,565 of 9,565 streams right; 95 waits over 30 s | See below. |
| 980 | 40155e9 | `decode`, pinned | 21,659 tokens/s | One pipeline took 14 s to form, after a blocked link. The log has 2 `member_dead` events, both outside the load. |

## The waits over 30 s in `churn`

- 89 were first tokens. 52 were accepted in the first 85 s, when admission still had a floor of 8 streams per pipeline.
  Most of the others were prompts of about 4,000 tokens, which need 16 s at the mean rate of 260 positions/s with no
  other prompt in the way.
- 6 were in mid-stream, 30 to 32 s, before the first fault. The five that were traced had all been moved for
  `slow_pipeline` onto one pipeline, which probably had a long backlog. Such a move is no longer made.

Admission, prompt moves, hedging and the replay order all changed after this run, and it was not repeated at this size.

## A false alarm

With 50 ms allowed for clock skew, `stagewire verify` reported three stages processing up to 64 ms into a later epoch.
One machine's clock was about 115 ms behind: in both epochs its stage 6 logged its start 120 ms before stage 5, whose
heartbeat it needs. With `--clock-skew-ms 200` the history passes. So across machines, this check cannot see an overlap
shorter than the skew. On one machine and in the simulator it needs no allowance.

## Not done

`churn` has no valid reference without losses, because the rate was still rising when the first fault came. 480 stage
processes on one machine were started (60 pipelines ready after 19 s) but not put under load.

# A request's timeline

## Problem

With one stage paused for 1.2 s during a request, the only records were `attempt_started` and `request_finished`, with two
durations. Nothing named the stage, and a refused request left only a counter.

## Options

| Option | Why not |
|---|---|
| Join the event logs of all nodes | It needs a log pipeline, and no stage logs a short pause. |
| Live OpenTelemetry spans on each node | A killed entry node loses the open spans of exactly the interesting requests, and the API needs the data without the SDK. |
| A timestamp for each token | 4 KB for 512 tokens, on five disks, to find one maximum. |
| The timeline in the checkpoint | It would travel with every batch of tokens. Heartbeats are enough. |
| **A bounded record in heartbeats and in the outcome's write** | Chosen. Format 4 had the field. |

Only the first was tried, as the product's previous state. Spans are made afterwards from the record, by the one node that
reports the outcome, so a takeover exports nothing twice.

A token costs a subtraction, a comparison and a store. The recorder runs only for a wait above the longest so far or above
the gap threshold: fewer than 20 calls for 200 tokens. In isolation, that is 0.05 µs for a token, 0.7 µs for a heartbeat and
15 µs for a request's report. `benchmarks/entry_cpu.py --pipelines 6 --entries 3`, alternating with a build without the recorder,
gave 378, 364 and 429 µs of entry CPU time for a token, against 390, 511 and 406. That host lost 8 to 66% of its CPU time, so
the runs show only that the cost is below their noise.

## Naming the node

The evidence arrives after the effect, so a cause is a search that heartbeats repeat for some seconds.

- A paused process knows that it was: the stage's 0.1 s timer runs late. Heartbeats already carried the mean wait, but that
  spreads a pause over a window, so they now carry the longest one too. It explains a gap within a factor of 2, either way.
- Membership suspects a killed stage after a second or more, by when a short request has ended. Its neighbours tell stage 0
  at once, so the status now has that id.

## What failed

- A gap without a later attempt had no cause, because only failovers searched for lost nodes. That is the case of an outage.
- The summary blamed the queue after a failover for the first token, and subtracted a gap before the first token from the
  decode time.
- A gap beside any waiting prompt was said to be caused by it, also during a stall of the whole host. It now says "while".
- A stage's name took its pipeline from the previous attempt, which is wrong once attempts are omitted.
- The "idle" token time included the heartbeats' waits at busy stages: 42 ms under load, against 22 ms.

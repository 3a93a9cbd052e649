# Measuring 25 cases in 45 minutes

Every target needs three runs of two versions, and one 32-core machine was available for about 45 minutes: 450 s for one
run of everything. The earlier scripts took 100 to 150 s for one kind of fault.

## Where a run's time went

| Part | Before | Now | Why it stays honest |
|---|---|---|---|
| Reaching the steady state | 8 s of warm-up, which was too short: all streams were young, so few prompts arrived for the next 20 s | Each closed loop starts with the remaining length of a stream in progress | That is the stationary distribution of a renewal process. A test compares its mean with the formula. |
| The first prompts | Inside the fixed warm-up, or not | The warm-up lasts until each has a token | With 4 pipelines on 4 cores they needed 15 s, and a window that began at 6 s reported a first token of 14 s (p50). |
| The tail | Up to 38 s, for 512 tokens at 75 ms; 200 s with stages 100 times slower | Each stream is cancelled at its next token | No wait that began in the window is cut short, and the received prefix is compared with the reference. |
| Kinds of fault | One for each cluster | Up to four | See below. |
| Small cases | In turn | Side by side, on disjoint cores | They still share memory bandwidth and the kernel. Each line reports its core count. |

Cancelled streams have fewer gaps than whole ones, so the p99 of each stream's longest gap reads slightly low. They report no
usage, so their prompt length is the generator's count, which is exact for the synthetic model.

Rejected: short first prompts. They remove the initial burst, but then the first faults hit short contexts.

## Attribution

Before, a stream that two kinds touched counted its longest gap under both. Now each gap counts under the latest fault that
had touched the stream, and under both if it spans two. Gaps before the first touch count under the first. With one kind this
equals the old definition, and no gap of a touched stream is dropped. The smaller of two kinds' figures can read lower than in a
run of its own, because its streams contribute fewer ordinary gaps.

Streams that a joiner interrupts were not counted at all. Rather than record joins, the report finds each wiring that was
replaced while none of its members had a fault, and counts its streams. This also covers regrouping, and fault lists from outside.

## Faults in the model

A hang needs the model on a thread, or it is only a pause. All stages of such a run use the thread, which costs CPU, so
those two kinds have their own case. The backend is one file that is copied beside the run, so any release can import it.

A request that fails everywhere is a long one on real processes, since any single token id also occurs in generated text.
In the simulator it is marked by its first KV row, because a stage's own probe may be as long as any request.

## Simulated link rates

Simulated activations have 16 to 1,024 bytes. A byte rate of 500 activations/s would be 8 kB/s, and would starve gossip and
heartbeats, which no real link of that speed does. So the rate applies only to attached buffers, and is shared by a sender's connections.
That was not enough: 5 of the first 200 seeds ended with a blocked link, because one 64 KiB link probe took 10 s at 400
activations of 16 bytes a second. Seeds with limited links now have 1,024-byte activations, so the slowest link carries 300 kB/s.

## Size of a history

For completed `chat` streams with 177 tokens on average:

| Format | Bytes per stream |
|---|---|
| JSON Lines | 13,800 |
| Gzipped, prompts of random words | 4,850 |
| Gzipped, prompts that repeat 64 random words | 3,070 |
| Times as integer intervals, no token indexes, no second copy of the text; random prompts | 2,660 |
| Both | 1,260 |

Ten minutes of 900 streams are then about 40 MB. A stage's gzipped event log grows by about 30 bytes a second.

## What the new faults found

| Where | Found |
|---|---|
| 150 seeds with disk and clock faults | A read in the same group as a failed fsync crashed the log's actor. Stores that started with their clocks ahead never restored expired copies. |
| 900 seeds on the new scheduler | Later chunks of a failed sequence were counted against its request, which failed in 12 ms while the stage was at fault. A retried request went to the back of the KV queue each time, and received nothing for 50 s. |
| Real processes on saturated cores | Accepted long prompts waited 31 to 45 s for their first token with no fault, and were moved between pipelines meanwhile. |

# Priority classes

## Problem

With 60 batch clients on one pipeline, 121 of 162 interactive prompts got 429, and their token time rose from 22 to 158 ms.
A key's weight acted only at admission, and only as streams ended. Requests without a client had rules of their own: a
special position in the queue, and no limit on their tokens while they ran.

## Where a class yields

| Option | Verdict |
|---|---|
| The entry node closes a batch stream's attempt, as for a request without a client | Not built. It takes a tick, each entry node sees only its own streams, and every turn needs a new attempt. |
| Each stage serves the higher class first | Not built. A token would still wait for half a pass at every stage, which is 1.5 times the idle time, and every stage would need a rule against starvation. |
| **Stage 0 holds tokens back** | Chosen. It sees all requests, the KV state stays, and no other stage changes. |

`plan_decode` already predicts the token time for any number of streams. A lower class gets the streams that lengthen it
by no more than its share, which includes all idle stages and the free rows of a batch. A timer adds the share where that
is less than one stream.

A floor for each stream, such as a tenth of its usual speed, was rejected on paper. The one request without a client that
an entry node runs at peak would have taken 225 s instead of 22, and streams that were paused together would become due
together.

## Prompts

A smaller share of the device was not enough. Beside 4,000-token batch prompts, on 8 stages that shared 3 cores:

| | Token time, alone and beside the flood |
|---|---|
| A share of 1/11, until a prompt would take 10 s | 44 and 77 ms |
| Also a window that shrinks while tokens are delayed, until 15 s | 43 and 53 ms |

The flood got 10 and 11 prompts accepted in those 15 s. The two changes were not measured separately. A share applies only
while a token waits at the same stage, and says nothing of cores and links. Delay covers them all.

## KV blocks

The first version (438001b) let a higher class count batch blocks as free, and gave a displaced stream a turn after 10 s.
An independent tester (a model) filled a pipeline's KV budget with 11 to 13 batch streams of 1,500 positions, and then
started 30 interactive clients:

| | Longest batch gap | Longest interactive gap |
|---|---|---|
| Batch yields its blocks (438001b) | 31 and 47 s | 10.2 and 12.8 s |
| Batch keeps them, and is admitted below half of the limit (39cc790) | 0.7 and 1.0 s | 0.17 and 0.25 s |

Wrong guess: that turns are cheap. A stream with a client is due a token every 30 s, so each displaced one costs a whole
replay that often, for as long as the load lasts. An eleventh of a pipeline pays for about 2 s of replays in each round,
which was one of those streams. The cost of the chosen rule is that a cluster which is limited by KV blocks runs half as
many batch streams, and that a higher class has only the other half until they end.

After the loss of one of two such pipelines, all streams take turns. With the classes' offsets in those queues, batch streams
paused for 64 and 57 s, against 30 to 34 s for the same load in one class. A replay that has waited 10 s now ranks with the highest
class: 29 and 27 s for batch, and 30.1 and 27 s for interactive, which had 26 and 22 s before. These are single runs.

So requests without a client still differ from other batch requests in one way: no token is due, and they can be displaced.

## Results

`python -m benchmarks.priority --duration 12`: one pipeline of 8 stages on 3 cores of a loaded host, 4 users and 60 batch clients,
alternating. Alone, the users' token time is 43 ms.

| | 38c6a48 | Classes |
|---|---|---|
| The users' prompts that got 429 | 26 of 30; 22 of 26; 24 of 28 | 0 of 16 in each run |
| Their token time, ms | 157; 157; 157 | 46; 47; 46 |
| Tokens/s of both, of at most 200 | 196; 196; 196 | 189; 187; 188 |
| The flood's first tokens on the idle pipeline, p50 ms | 344; 214; 353 | 650; 678; 602 |

The later first tokens of a cold flood were not traced. Its gaps between tokens are equal.

| Single runs, with classes | Token time alone; beside the flood |
|---|---|
| 4,000-token batch prompts. 38c6a48 has 88 ms, and first tokens after 7.1 s instead of 0.11 s | 43; 52 ms |
| 12 interactive users, who saturate the pipeline, and 1,000-token batch prompts | 58; 69 ms. 59; 93 ms while another program used the same cores |
| A model whose pass has a fixed cost of 15 ms, on 4 stages, while another program used the same cores | 65; 84 ms |

The floor is the idle time. What remains is the batch share of 1/11, and the streams that fill the idle stages.

## Admission

- **A simultaneous burst passed the stream limit.** Each entry node filled the whole limit from a count that was one round
  trip old: 90 streams at a limit of 40 in the simulator, and 52 to 65 on real processes, where another key then got 429
  for 20 s. An attempt now tells stage 0 how many streams its entry node allows there: those that it knows of, plus that
  pipeline's part of the free ones. The real burst got 36 streams, and the other key 0 of 38 refusals.
- **A mass loss lowered the limit at once.** On 480 machines, 115 prompts got 429 in the 10 s until the survivors were
  regrouped. A lost pipeline now counts for 15 s. Only the simulator has checked this.
- **Refusals made room for batch.** Beside an overload of interactive prompts, 7,000-token batch prompts took 43% of a pipeline, and
  94 interactive requests completed instead of 162. A batch prompt that would be late got interactive ones refused, and the empty queue
  admitted the next. Batch is now refused for 10 s after a higher class was. In one run, none was accepted during the overload, and 136
  completed. The remainder went to the batch prompts that had been accepted before it.

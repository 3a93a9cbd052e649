# A takeover attaches to the running attempt

## Problem

Stage 0 ended the attempts of an entry node whose connection it lost. Each takeover then opened a new attempt on every
stage, replayed up to a block, and waited one lap for its first token. On 480 machines, the loss of an entry node paused
its streams for 2.6 s, while that of a stage no longer showed. A member often took a request over before its client
resumed elsewhere, so it moved twice.

## The measurement came first

The report charged a gap to every fault that had ever touched the stream, including the gaps of the warm-up and of the next
fault. A fault now gets the gaps from its start until 5 s after its end. A gap that spans the next fault counts whole
under both only if the stream had not recovered in between. What no fault explains is reported as the other gap.
**The figures below are therefore not comparable with those of [fault-gap.md](fault-gap.md).**

`benchmarks/fault_steps.py` splits a gap into its steps. A gap is the age of the last token at the fault, which is up to
one token time, plus the time until the next token. No design can shorten the first part.

## Options

| Option | Why not, or why |
|---|---|
| The checkpoint names the attempt, and a message of its own attaches | A miss costs a second round trip, and a node that attaches twice cannot tell old tokens in flight from new ones. |
| The new driver takes the attempt from the old one | A client's hedge, or a partition, leaves two drivers with clients. They would take it from each other in turn. |
| Members attach at the reset, before the clients arrive | It helps only if the client then picks that member. |
| **`OpenAttempt` attaches if it can, and an attempt has several readers** (chosen) | A miss is an ordinary open, in the same round trip. A false suspicion computes nothing twice. |

Stage 0 compares the bytes of the input, the sampling parameters and the cache namespace. So an attachment is right
even if the hint is stale, or if two groups accepted one key with different prompts. The table of attempts belongs to one
epoch. Outcomes still come only from the log, so readers need no fencing: two drivers already could not disagree.

- A finished attempt stays until a reader confirms its end. Otherwise the streams that end during the takeover
  regenerate their last tokens, and with 256 tokens a stream those are the p99.
- An attempt without a reader first yielded its KV capacity, as it used to by ending. A prompt that arrived before the
  resume then evicted it: 5,098 replayed positions in the test. It now keeps its class for its 5 s. The cost: after a
  reset between two live nodes, the old attempt runs for 5 s beside its replacement, as it does after a silent loss.
- Members waited 0.5 s for a client. A fixed 2 s was still a cliff, because a storm of 900 resumes can take longer, and
  the members then doubled the work of the late node. The wait now grows while that driver's other clients arrive.

## What each change gained

The host was shared and loaded, so only differences within a row count.

| Change | Measurement | Before | After |
|---|---|---|---|
| Attach | From the takeover to the next token, median, `entry-kill` with 3 pipelines on 4 saturated cores; one run each | 75 ms | 35 ms |
| | Repeated work in those runs | 0.5% | 0.0% |
| Progress within a budget | Cores of the driver of 900 streams; of each follower. One run each | 0.56; 0.12 | 0.46; 0.07 |
| The client resumes the oldest token first | `entry-kill` p99, 120 streams on 8 pipelines of 2 stages; two alternating pairs | 351, 317 ms | 312, 225 ms |

**Progress.** Members got every token within 10 to 50 ms, because a takeover recomputed what they lacked. They now get 400
updates a second from each node, and the heartbeats. If the pipeline is lost together with the entry node, the new
driver therefore regenerates up to 0.1 s of tokens with 40 streams on that node, and 0.5 s with 200 or more.

**Order.** One client process handled all resumes step by step: all connects, then all requests. The entry node was idle
meanwhile, and the stream with the oldest token was as likely to be last as any. Releasing one resume in each iteration of the
loop would fail on a busy loop, so any backlog leaves in eight. The first version waited after marking the node
unreachable. A probe in flight then marked it healthy again, and the resume went back to it.

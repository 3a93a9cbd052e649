# The promises, checked with a separate client

A client and checker that share no code with the product ran against a51da41 on 47 machines: 4 entry nodes at two sites
and 5 pipelines. Ten minutes of faults included kills, silent losses, pauses, drains, relay links, partitions, two power
losses of all entry nodes, and outages of every pipeline for 40 and 72 s. 8,025 requests were accepted.

| Promise | Result |
|---|---|
| Durability | Every accepted id was on two disks after each power loss. No 404 in 62,228 calls. |
| Output | No gap, duplicate or wrong byte in 238,059 tokens. |
| Epochs | No overlap in 62 epochs. |
| Refusal | After 60.6 to 61.2 s. |
| Resume | Within 11.1 s of each outage's end, but one stream stalled for 41 s. |

That client had resumed on a cut-off entry node that was about 110 tokens behind it. After the heal, the node regenerated
them although a live peer had them. A driver more than 32 tokens behind a peer now adopts its tokens (7e46395). In a
reproduction on one machine the wait fell from 43 s to at most 0.5 s, three runs each. The 47-machine run was not repeated.

## The second check

The same client ran against 369bdfc with new seeds, a new schedule and a stricter checker: it also times waits across
reconnections and during faults that leave a pipeline, and allows a refusal 2 s instead of 10 s.

### Found before the run, on one machine

| Finding | Before | After the fix |
|---|---|---|
| A 1,050-token prompt waited on its entry node behind a 30,000-token one. e3f2e27 took 7.3 s. | 35.2 s | 7.7 s (66cf93f) |
| After a 40 s outage, 71 of 77 interrupted requests went to one of five pipelines. The last resumed after 42.7 s. | 53 to 55 s, simulated | 15 to 25 s (ec49d2b) |
| The rewritten `test_distance_adds_lanes_and_queueing_does_not` passed when queueing added lanes. | Mutation missed | Mutation caught |

Two fault runs with 64 KiB of KV per token gave no wrong byte in 46,582 tokens. Pooled frames stayed intact behind slow
readers on uvloop and asyncio. Data directories that e3f2e27 left after SIGKILL opened with all 60 requests.

### 46 machines

4 entry nodes, 5 pipelines, a spare and a client ran 17 minutes of faults: kills, silent losses, pauses, drains, old and
empty disks, 200 to 400 ms links, partitions in one and both directions, two power losses of all entry nodes, and outages
of one stage index for 40, 70 and 75 s. 8,445 requests were accepted: 7,778 completed, 506 were cancelled and 161 failed.

| Promise | Result |
|---|---|
| Durability | Every accepted id was on two disks after each power loss. No 404 in 69,227 calls. All entry nodes agreed on each outcome. |
| Output | No gap, duplicate or wrong byte in 380,829 tokens, with 5,537 resumes. |
| Epochs | No superseded processing in 63 epochs, with 120 ms allowed for clocks. Two chains with no common member shared a number for 15.4 s of a partition, which is the documented limit. |
| Refusal | All within 62 s of an outage's start. One of 183 came 59.93 s after its last token, and 61 s after the stage was cut off. |
| Resume | Within 12.9, 9.5 and 7.6 s of the outages' ends. The longest wait outside outages and cut-off sides was 21.9 s. |

36 clients resumed on another entry node after both sides of a partition had driven their requests. Each had its next token
within 6.5 s of the heal, which confirms 7e46395. No live node was declared dead over the slow links.

One finding is open. An entry node's disk was replaced 18 s before a power loss, and its old store was not yet marked lost.
Restarted nodes cannot sync with that store, so it stays active: unknown ids still got 503 at the end of the run.

## The third check

The 59.93 s refusal was fixed in a5ff6d5: tokens relayed from another driver to a client restart the stall timer. Its test
fails on the parent commit, where a 30 s timeout ends the stream 25.1 s after its last token.

The unchanged checker then ran against a5ff6d5 on 46 machines, with new seeds and a new 285 s schedule: stage kills, a
silent loss, slow links, two partitions between entry nodes, a power loss of all entry nodes, and an 80 s outage of one
stage index. 2,587 requests were accepted: 2,317 completed, 177 were cancelled and 93 failed. No rule failed.

| Promise | Result |
|---|---|
| Durability | All 1,604 ids accepted before the power loss were on two disks. No 404 in 20,772 calls. All entry nodes agreed on each outcome. |
| Output | No gap, duplicate or wrong byte in 119,243 tokens, with 1,693 resumes. After the power loss, 16 streams each resumed on two entry nodes. |
| Epochs | No superseded processing in 25 epochs, with 50 ms allowed for clocks. 54 stale activations were rejected. |
| Refusal | None of 117 was early. Streams were refused 60.5 to 61.8 s after their last token or acceptance. |
| Resume | 58 streams resumed within 9.1 s of the outage's end. The longest wait outside the outage and cut-off sides was 20.6 s. |

To exercise the fix, a cut-off entry node rejoined 5 s into the outage. 27 streams then received tokens and were refused
60.7 to 60.8 s later, which was up to 66.7 s after the outage's start.

A status read briefly lagged the ending that a client had received for 19 completed and 2 failed requests. All converged.
The schedule replaced no disk, so it did not retest the second check's open finding.

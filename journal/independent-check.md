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
| The rewritten `test_distance_adds_lanes_and_queueing_does_not` (since removed) passed when queueing added lanes. | Mutation missed | Mutation caught |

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

One finding stayed open then. An entry node's disk was replaced 18 s before a power loss, and its old store was not yet marked lost.
Restarted nodes cannot sync with that store, so it stays active: unknown ids still got 503 at the end of the run.
A store now counts as replaced once a new one answers at its address. That was not checked again at this size.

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

## The checks of 0.3.0

A new client and checker, again with no code of the product, ran on 59 machines at two sites: 4 entry nodes with HTTPS, 36
unpinned synthetic stages, 18 stages of SmolLM2-135M-Instruct as a second cluster, and a client. The real model's reference
was `stagewire reference` on another machine. Clients changed entry nodes every 1 to 12 tokens, sent one request to two
nodes at once, cancelled, deleted, left, or used the stock openai SDK directly and through the proxy.

The first two runs each had over 9 minutes of faults: kills, pauses, drains, stages that raise, hang or never load, 220 to
400 ms links, partitions in one and both directions, empty and old disks, power losses of all entry nodes, the loss of a
third or more of the stages, and two total outages. Both rotated the API keys, the certificate and the cluster key. The
long outage was 75 s with 7 stages alive in the first run, and 77 s with every synthetic stage raising in the second.

| | 36211f0 | 9ee3d05, with new seeds and a new schedule |
|---|---|---|
| Accepted requests | 6,133 | 5,960 |
| Durability | All on two disks after the power loss. No wrong 404 in 52,956 calls. | The same after two power losses, in 52,040 calls. |
| Output | No wrong byte in 290,399 tokens, 9,337 resumes and 1,186 tool calls | None in 275,770 tokens, 10,080 resumes and 1,161 tool calls |
| Epochs, with no allowance for clocks | No overlap in 87 | No overlap in 101 |
| Refusal | 70, within 61.2 s of the outage's start or their acceptance | 69, within 61.7 s |
| Resume after an outage | Within 11.4 s | Within 10.6 s |
| Rotation | No wrong status or certificate in 6,097 probes | None in 6,410. A node with the old cluster key was rejected. |

Five scheduler commits followed, so f6d37c8 had a short third run: 70 s of paused, broken and cut-off stages under prompts of
up to 5,000 tokens, and a power loss of all entry nodes. Durability, output and epochs held for 904 requests, 38,517 tokens
and 31 epochs. The longest wait for a token was 10.3 s. It had no total outage, so it did not test the refusal.

| Finding | Result |
|---|---|
| A non-streaming request through the proxy hung for 200 s, until the SDK's timeout. Its entry node had lost power and was healthy again, so nothing exposed the half-open connection. | Fixed by keepalive probes (3f75dee). None in the second run, which had 4 more such clients. |
| With 250 ms between sites, an entry node served a finished request after another had acknowledged its deletion. | Fixed (03f3e35). The second run's 7 such reads were all across a partition, as were its 3 reads that missed a cancel. |
| A client that changes entry nodes can receive a token late, and was refused as little as 57.4 s after it. | Not changed: 2 and 3 cases. The timer starts when the token is generated, and docs/guarantees.md now says so. |
| `test_slow_fetch` had been given another workload. With its own, a fetch of 15 s was abandoned for a replay of 68 s. | The system was fixed and the workload restored. |
| Four tests of the prefill window were dropped with the old scheduler. | Ported to `test_link_window.py`. |
| On one machine, with 1% of all passes raising, 2 of 309 good requests failed after five attempts. | Only failures without progress count (7a44522). None of 249 in a repetition. |

The checker flagged three more things, and its rules were left as they were:

- A stock SDK that is connected directly to a node that loses power waits for its own timeout. The request completes.
- With every entry node down, the proxy answers a running non-streaming request with 503 at once. A stream waits 120 s.
- Two non-streaming refusals looked early, because the client timed them from a reconnection. They came 61.4 s into the outage.

A request whose client has left is slow under full load: the longest took 219 s, outages included. Two test limits remain
looser than they were. A short replay takes 90 ms from its move, where 0.2.0 required 55 ms. Token gaps beside KV copies
are 177 ms, and their limit rose from 150 to 200 ms.

Data directories that d8d7149 left after SIGTERM and SIGKILL opened at 065e232 with all 22 requests each, for both models. The
real model's unfinished requests ended with `stage_unavailable`, because its fingerprint changed. The changelog has that
step. The examples of d8d7149 that need neither root nor several machines ran unchanged but for their ports.

## The checks of 0.4.0

45 machines with 9 entry nodes. Each check has three phases: faults, a rolling upgrade from 7aa0ddd, and the real model. The faults
include slow, stuttering and flapping nodes, saturated cores, partitions, waves of preemptions and power losses.

| Promise | 085728d, seed 8101 | 9950dcf, seed 8102 |
|---|---|---|
| Durability | Faults: pass. Upgrade: 37 violations. One request was pending when the client stopped, and 36 final reads missed the checker's window. | Upgrade: pass. Faults: 1 violation. A request was still streaming when the client stopped, and completed 1.1 s later. |
| Output | Pass | Pass: 237,582 tokens in the first two phases |
| Epochs | Pass | Faults: pass. Upgrade: 1 overlap of 50.1 ms, between machines whose clocks differed by 99.9 ms three minutes later. |
| Refusal | After 60.0 to 60.2 s | After 60.2 to 60.4 s |
| Resume | **One first token after 32.6 s**: the check for shared cores had blocked the moves off the first recovered pipeline. | Pass: at most 24.7 s |

In the second check, the partitions and power losses from 80 s on began 6 to 9 s late, so 10 s without an outage were excluded
from `resume`.

The third check ran against abe8ffb with seed 8103, and found no violation in 2,145 requests and 322,102 tokens. Its client waited for
its open requests, and its checker corrected the measured clock offsets (-17 to 24 ms), so epochs had an allowance of 2 ms instead of 50.
Refusals came after 60.1 to 60.3 s, and the longest wait outside an outage was 16.9 s. All 44 nodes upgraded with no failed request. The
data directories of both releases opened whole, and the 13 examples of 0.3.0 ran. The later changes to starvation and to the hedges
of prompts are not covered.

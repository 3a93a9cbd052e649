# Replaying most streams at once

On 480 machines, a random third was cut off for 60 s. Its 245 streams had lost every copy of some stage, and replayed 352,000
positions on 20 regrouped pipelines that carried 16,000 a second. An ideal schedule ends 31 s after the cut. Most streams took up
to 47 s, and the last 64 s. Emptied pipelines admitted 212,000 positions of new prompts while replays waited on slow ones.

`tests/pipeline/test_mass_replay.py` reproduces this with 24 pipelines of 4 stages, 9 entry nodes and 120 streams, of which a random
third of the nodes remains. The bound is the time at which all 8 new pipelines are ready (about 6 s), plus the lost positions over
the links' total rate. That rate leaves out the tokens of resumed streams, which take 16 to 45% of a link. The bound rounds each
stream down to whole blocks, so it is slightly high. The test allows the bound plus the time of the longest input (4 s), and
at most 30 s.

## Changes

1. **A queued input that would wait over `MAX_TOKEN_WAIT_S` may move.** The only evidence used to be a median pipeline at half the
   time. After a mass loss the median is late too, and new prompts keep it busy, so that evidence never came. Admission plans no such
   wait, so fault-free load does not trigger the rule. The input that a pipeline is computing still needs the median's evidence.
2. **A move must shorten the longest wait that it affects** by the evidence time. That includes the inputs that it overtakes.
3. **A stage asks no dead member for blocks.** Every opening waited 2 s for them, in which stage 0 reported the replay as 32
   positions. So each target looked empty, and attracted further moves.

Seconds from the cut to the last stalled stream's token, for seeds 1 to 4, when nearly every request already has a token:

| Code | Longest stall | Moves |
|---|---|---|
| Bound | 27.0, 28.4, 30.4, 23.4 | |
| Before (c8e3ab0) | 40.7, 41.9, 37.5, 35.7 | 105, 113, 115, 96 |
| Only 3 | 38.6, 34.0, 41.5, 32.7 | 114, 92, 107, 101 |
| 1 and 2* | 29.2, 34.1, 31.7, 29.0 | 144, 171, 173, 146 |
| 1 and 3* | 30.6, 31.0, 32.5, 24.4 | 179, 210, 233, 149 |
| All | **31.0, 30.9, 31.8, 24.5** | 132, 133, 156, 132 |

\* With the removal from the status that is described below.

So 1 gains about 7 s, 3 about 2 s, and 2 saves over a quarter of the moves. When a third of the requests are still prompts, the stall
fell from 43.2, 47.9, 43.6, 45.1 to 30.8, 35.6, 29.7, 26.6, for bounds of 29.9, 34.9, 28.9, 25.5.
`test_replays_leave_a_standby_that_lost_the_same_stage` fell from 29-34 s to 26-28 s over six seeds.

## What failed

- **Comparing every input with the best pipeline**, at a factor of two, in place of the median. Replays ended early, but fault-free
  `chat` made 26 moves, and the factor left a last prompt until 39.9 s.
- **Moving only inputs of which no position was computed.** An input often starts on an idle pipeline, and is then overtaken by older
  ones. It stayed there while other pipelines were idle: 33.0 s and 32.4 s, for bounds of 28.4 and 25.5.
- **Removing a moved input from the entry node's copy of the status at once**, so that those behind it do not leave too: 31.0, 30.9,
  30.0, 24.2 s and as many moves. That is within the noise, so it was removed.
- **Checking inputs from their opening**, not from 0.5 s later, gained nothing.

## A second round

[More copies](copy-count.md) halved the replays, which exposed the schedule. Seconds above the test's bound, with each change added to those above it:

| Code | replays-2 | with_prompts-2 | replays-1 | replays-3 | replays-4 |
|---|---|---|---|---|---|
| Five copies | 4.0 | 2.7 | | | |
| A queued replay moves for a gain of 0.25 s, with no comparison with the median | 7.4 | 3.3 | | | |
| So does any restarted input, and short replays count in the achieved rate | 1.8 | 6.6 | 2.4 | 3.4 | |
| The longest replay starts first | 1.7 | 2.5 | 1.3 | 2.1 | |
| The required gain grows linearly with the moves, in place of doubling | 1.2 | 2.6 | 1.9 | 2.9 | 3.0 |
| Bytes that bypass the window count in a link's rate | 1.5 | | | | 1.0 |

The last two rows are from a later base commit. Each change alters the random draws, so differences under 1 s are noise.

- **Wrong guess: the move rule was too cautious.** A bolder one alone was worse. The pipeline that got the streams first measured 3 positions/s
  instead of 250, and no rule sends work to that. Short replays take the decode lane, so they delayed the chunks without counting as work.
- **The same error in a link's rate.** A small KV frame behind megabytes of short replays showed a link at 1/20 of its rate. Only bulk frames
  measure a link, and it got none afterwards, so two of eight pipelines stayed unused. Ignoring every sample beside a short replay changed
  nothing, because large batches of tokens have the same effect. A sample now counts the bypassing bytes if they exceed its own.
- **Replays waited behind each other while other pipelines ran prompts.** A move had to spare the prompts that it overtook, which had waited longer.
  With 49,500 positions on 4 pipelines, the last stream resumed after 33.8 s, for a bound of 21.4 s. A replay's move now considers only other replays.
  A run with 52,300 positions then took 25.3 s, for a bound of 21.7 s.
- **Hedges.** The first pipeline to fall silent hedged to any other, so many hedges of a mass loss went to broken ones. A hedge now needs progress after
  the latest fault, unless every other pipeline in use has shown it. Abandoned hedges in `random-cut` were 12 to 25 in four runs before, and 1 to 17 in four after.
- **Failed: moving a hedge like a restarted input.** A stream's stored positions still describe its silent attempt, so every other pipeline seemed free.
  All eight hedges of a test moved together, and back. The longest pause was 11.6 s, where staying would have taken about 6 s.

### Idle pipelines after the regrouping

With prompts among the requests, the first pipelines still held 44 inputs for 2 s while six others idled. Seconds above the bound:

| Code | with_prompts-4 | with_prompts-1 |
|---|---|---|
| Before | 4.1 | |
| Interrupted prompts 10 s earlier in the queue | 4.0 | |
| Interrupted prompts longest first, before new ones | 4.6 | 3.1 |
| A silent pipeline with a dead member is given up, so that its hedges can move | 3.5 | 3.9 |
| That, and longest first | 2.5 | 1.9 |
| Only a dead first stage counts, and a fetch stops waiting for a source that is declared dead | 2.1 | 3.2 |
| That, and longest first (chosen) | 1.0 | 1.0 |

Two guesses at the queue's order came first, and gained nothing while the pipelines idled. The inputs were not opened, and so could not move: their stages
waited 2 s for sources that had been suspects at the start. Giving up a pipeline whose first stage lives failed too, because its next status made it usable again.

On 160 real machines, 10 s after a loss of 10%, the 8 surviving pipelines had 26 to 42 streams each and the 12 regrouped ones 2 to 6. A move needed twice the
token time, which a long ring's latency hides. An interrupted stream now moves at 5/4 of both the stream count and the token time, once several pipelines are that much
emptier. After a single fault nothing moves, because each move is another short pause.

### Long prompts that moved back and forth

On 60 real machines, cold prompts of 70,000 to 100,000 tokens moved up to six times, some back within 5 s, and each move copied their blocks. The required
gain was 1 to 3 s, on estimates of about 100 s. Every input's move now needs a quarter of its own time in addition, and the short evidence of an
interrupted request applies only while its blocks are copied within that time. That has not been repeated on those machines.

### Regrouping

Seconds from the cut of a random third of 96 idle stages until all possible pipelines work, for three seeds:

| Code | Larger side | Smaller side |
|---|---|---|
| Before | 3.8, 4.0, 3.8 | 6.3, 6.5, 6.0 |
| While several members are unreachable, a probe's direct phase lasts one round trip | 3.4, 3.6, 3.5 | 6.0, 6.0, 6.1 |
| Suspecting most peers no longer triples the verification of a confirmed unreachable port | 3.4, 3.6, 3.5 | 4.4, 4.1, 4.1 |

The 3.5 s are 1.1 s to the first suspicions, 0.8 s to the others, 1.1 s of verification and the planner's quiet period of 0.5 s. The leases of lost members
need 1.7 s in any case. A shorter verification would risk false deaths on machines that stall for 0.5 s.

## What remains

`python -m benchmarks.mass_faults random-cut --seeds 1 2 3`, in seconds:

| | Larger side | Smaller side | Its replayed positions | Its bound, with no token on the links |
|---|---|---|---|---|
| Before, two seeds | 12.2, 13.9 | 27.0, 29.6 | 45,000, 47,000 | 19.9, 19.8 |
| After | 4.1, 4.1, 3.9 | 4.4, 18.5, 25.5 | 500, 34,000, 52,000 | 3.9, 14.2, 20.9 |

The test's eight cases take 14.3 to 24.0 s, which is 1.3 to 3.8 s above their bounds. The largest excess is one prompt of 4 s that runs last.

- Abandoned hedges rose again in the last runs, to between 27 and 49. They were not traced.
- If the smaller side loses every block, the links bound its recovery. Prompts that were queued at the cut run after the replays, and can wait over 30 s.
- The first pipeline that is ready still gets every stream. Their short replays take about 1 s.
- A link that answers many fetches measures only its share of the machine's uplink. The estimate stays low until the next prompt or an idle period.
- A client's hedge to a second entry node opens a second replay. The simulated client does not hedge, so this is not measured.
- The planner sometimes drains regrouped pipelines in the middle of the replays.
- The second round has not been repeated on real machines. Before it, with 72 stages in network namespaces of one machine
  (`stagewire chaos --pipelines 9 --entries 6 --placement free --faults random-partition --fault-duration 60 --seed 7702`),
  172 interrupted streams resumed within 20.9 s.

## A third round: what 480 machines showed

The simulator's 12 pipelines had given 4.1 s for the larger side, and 480 machines gave 11 s. Their event logs showed why.

| Seconds after the cut | Larger side | Smaller side |
|---|---|---|
| 0 to 0.5 | The cut spreads. Hedges go to pipelines that fail a moment later. | The same |
| 1.0 to 1.9 | Suspicions. One pipeline of 60 has survived, and gets nearly all 700 streams. | Suspicions |
| 2.4 to 4.4 | Deaths until 3.4, and 40 pipelines from 3.0 to 4.9 | Deaths until 4.4 |
| 5 to 8 | Streams leave the survivor. The planner starts to drain pipelines for their link rates. | The first pipeline gets all 300 streams, seems silent, and is hedged. |
| 8 to 22 | | Replays, of which some move every 0.3 s. |

Twelve pipelines rarely leave a survivor, and the simulated cut was instant. `--intact 1 --cut-duration 0.5` reproduces both.

| Cause | Rule |
|---|---|
| All streams open on the first pipeline that works. | While most pipelines are missing, a new one takes its stream limit and a survivor four times that. Each entry node counts its unreported attempts once for every node. |
| A stream whose hedges were lost with two pipelines waited 4 s, as if it had crashed them. That was the tail of 7 s. | A loss is no evidence while two pipelines lose several members each. A request ends one process. |
| A silent pipeline with a live first stage kept its streams until its lease timeout. Their hedges could not move. | A dead member ends its attempts. Its view stays silent, which avoids the earlier failure of making it unready. |
| An input moved for a quarter of its own time, about 0.1 s, on estimates of 10 s. It overtook others, which then moved too. | The gain must be a quarter of the whole estimate. The threshold shrinks with the queue, so the end stays balanced. |
| The planner drained pipelines in the middle of the replays. | It waits until no replay has been late for 5 s, for at most 30 s. |
| Relays on the other side sent no nacks, which multiplied the timeouts of the port checks. | Only a node's own stalls stretch the check of a port that three nodes have reported. |
| A client tried the lost entry nodes one after another, for a second each, and resumed after 2.6 to 3.3 s. | A node whose probe is overdue comes last. |

48 pipelines of 5 stages, 720 streams and 9 entry nodes. Both versions start from one warmed state, with one seed for each row:

`python -m benchmarks.mass_faults random-cut --pipelines 48 --stages 5 --kv-bytes 16 --link-rate 2000 --prefill-delay-ms 0.05 --warmup 11 --intact 1 --cut-duration 0.5 --client-detection 2.5`

| | Before | After |
|---|---|---|
| Larger side: moves; gap p50, longest (s) | 928; 2.8, 7.2 | 443; 2.6, 7.1, without the rule for crashes |
| Smaller side: moves; gap p50, longest (s); all deaths declared (s) | 245; 3.2, 7.3; 5.1 | 117; 4.2, 7.3; 3.7 |
| Smaller side, with the links reduced to 500 at the cut: moves; most of one stream; gap p50, longest (s) | 328; 6; 4.6, 20.5 | 275; 3; 3.9, 19.9 |
| `tests/pipeline/test_regrouping.py` with a survivor: longest gap (s); most streams on one pipeline | 6.9; 80 | 2.8; 48 |

The rules were not measured one by one, because a run takes 3 to 5 CPU minutes. In the first row, the gaps of 7 s ended 4 s after
a second loss, which is the suspension of a possible crash. The smaller side's median rose in the second row: its cheap streams now wait for the
later pipelines instead of crowding the first. In the third row, nine in ten moves happen within 3 s of the regrouping, when the replays' lengths
become known. About 70 streams then replay, at 300 positions/s beside the tokens, so the links bound it.

- **Wrong guess:** that the moves lengthened the pauses. Halving them changed no longest gap. The crash rule did, and on machines the herd.
- **Rejected: holding every replay on its entry node until a pipeline is free.** Admission would not see that backlog, and a replay's
  length is unknown until it is opened.
- **Rejected: a shorter verification of deaths.** It would gain 0.5 s of 3, and regroup the cluster after any network pause of 2 s.

### On 160 machines

One run of these rules, with a random third cut off for 60 s: the median and the longest gap were 3.7 and 4.9 s on the larger side, and 4.4 and
13.8 s on the smaller. Suspicions came after 1.0 to 2.0 s, deaths after 2.5 to 3.0 s, and most pipelines after 3.0 to 3.4 s.

The larger side's last streams were on a new pipeline that was drained again at once, because three more planners had submitted plans beside the
leader. A passive planner still had its plan from the cluster's start, and a new one with some of the same names inherited that age, so it was overdue
at once. It now discards its plan whenever it sees the cluster complete. That has not run on machines.

Some replays still moved three or four times, mostly within a second of the regrouping, when unopened replays make a target look empty.

### On 480 machines, with a cut that spread for 11 s

The streams stopped 3 s after the first machines were cut off. Deaths followed 6 to 7 s later, as the cut reached the last machines, and all pipelines were
regrouped within 2 s of the deaths. Probably the members could still be reached indirectly until then. So that run says little about the larger side's
5 s, and no rule was changed.

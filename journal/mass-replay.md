# Replaying most streams at once

On 480 machines, a random third was cut off for 60 s. Its 245 streams had lost every copy of some stage, and replayed 352,000
positions on 20 regrouped pipelines that carried 16,000 a second. An ideal schedule ends 31 s after the cut. Most streams took up
to 47 s, and the last 64 s. Emptied pipelines admitted 212,000 positions of new prompts while replays waited on slow ones.

`tests/pipeline/test_mass_replay.py` reproduces this with 24 pipelines of 4 stages, 9 entry nodes and 120 streams, of which a random
third of the nodes remains. The bound is the time at which all 8 new pipelines are ready (about 6 s), plus the lost positions over
the links' total rate. That rate leaves out the tokens of resumed streams, which take 16 to 45% of a link. The bound rounds each
stream down to whole blocks, so it is slightly high. The test allows the bound plus the time of the longest input (4 s), and
at most 40 s. A run of over 30 s is an expected failure. Where the bound itself exceeds 30 s, no schedule can meet it.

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

## What remains

- Three of the eight runs exceed 30 s although their bound is below it. Inputs run in the order of their last token, so a long one
  may be the last, and cannot be divided.
- The first pipeline that is ready still gets every stream, and the others idle for 0.2 to 1 s of the total rate. Its link then
  measures a tenth of its rate or less for a few seconds.
- A client's hedge to a second entry node opens a second replay. The simulated client does not hedge, so this is not measured, and
  neither are takeovers without a client.
- The planner sometimes drains regrouped pipelines in the middle of the replays.
- None of this has been repeated on real machines. With 72 stages in network namespaces of one machine
  (`stagewire chaos --pipelines 9 --entries 6 --placement free --faults random-partition --fault-duration 60 --seed 7702`),
  172 interrupted streams resumed within 20.9 s.

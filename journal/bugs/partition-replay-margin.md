# After a large partition, the last inputs waited beside idle pipelines

**Found by** the project's own records. `test_smaller_side_of_a_partition_resumes_as_fast_as_its_links_allow` failed in `replays-2` at eefab5ab, and in
`replays-4` at 894311b9 (11.40 s, limit 11.26 s). Any change of the simulator's schedule draws another run, and about a quarter of the close ones failed.

**Cause.** The first diagnosis, that the scheduler had no defect, was wrong. Each pipeline's queue, printed every second, showed five:

1. The gain that an input's move needed grew by 0.25 s with each earlier move. The regrouping uses up several moves, so the last inputs stayed.
2. Streams that only spread out each replayed about 10 positions, on links for which stalled streams waited.
3. A route's cost counts each overtaken input once, so replays gathered ahead of the one longest prompt.
4. A queued input needed a margin of a quarter of its own time, although it loses no work. A prompt stayed for 5.8 s where another pipeline needed 4.4 s.
5. A replay moved to gain 0.4 s, and delayed the longest prompt by 1.2 s.

**Fix.** 1: earlier moves delay the next one instead. 2: no stream spreads to a pipeline with an older long input. 3: the target with the shortest backlog comes
first. 4: the margin omits the own time. 5: a replay must gain more than it delays the end of the longer backlog. The test is unchanged.

Seconds below the limit. Each case ran from one state at the partition, with different random draws of the entry nodes:

| Rules | replays-2 | replays-3 | replays-4 | replays-5 |
|---|---|---|---|---|
| Before | 0.47, 0.09, 1.21, -0.24 | 0.32, 1.74, 0.55, 1.05 | -0.14, -0.20, -0.22, -0.13 | 0.91, 0.63, -0.16, 0.57 |
| 2 | 1.31, 1.27, 0.38 | 1.53, 1.03, 1.80 | -0.36, 0.15, 0.23 | 0.84, 1.24, 0.77 |
| 1 to 3 | 0.79, 1.03, -0.35, 1.04 | 0.99, 1.01, 0.99, 1.16 | 0.66, 0.59, 0.76, 0.46 | 1.19, 0.90, 0.28, 1.34 |
| All | 1.73, 1.05, 1.08, 2.03, 0.52 | 1.49, 1.58, 1.67, 1.66, 1.80 | 0.57, 0.60, 0.72, 0.93, 0.89 | 1.91, 2.20, 1.73, 1.74, 1.40 |

The rules were developed on those four cases. The test's other five cases have 2.6 to 3.8 s. Four further ones (`replays-7` and `-8`, `with_prompts-5` and `-6`) have 2.0, 2.2, 4.2 and 6.3 s.

**Rejected: ordering interrupted prompts with the replays, longest first.** `replays-2` had a margin of 2.6 s, but `replays-4` only 0.05 s. With many prompts,
the last stream resumed after 16.5 s instead of 9.4 s.

**What remains.** Replays precede prompts, so an interrupted prompt starts when the replays end. If it is the longest input, an ideal schedule is only about
0.5 s below the test's limit.

**Cost.** Crowded streams spread later, once the targets have finished their older inputs. An input's move needs a gain of 0.1 s instead of 0.25 s or more.
These rules have run only in the simulator at this scale.

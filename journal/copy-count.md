# How many KV copies a request has

A random third of the machines, cut off at peak, paused streams for 12 to 14 s on the larger side and 27 to 30 s on the smaller.
`benchmarks/mass_faults.py random-cut` (12 pipelines of 8 stages, links of 800 activations/s, two seeds) divided that:

| Side | All lost nodes suspected | All declared dead | All regrouped | Replayed positions | Links' bound | Longest pause |
|---|---|---|---|---|---|---|
| Larger | 2.2, 2.3 s | 3.3 s | 3.8 s | 18,000, 23,000 | 5.8, 6.9 s | 12.2, 13.9 s |
| Smaller | 2.7, 2.6 s | 5.8, 5.1 s | 6.3, 5.6 s | 45,000, 47,000 | 19.9, 19.8 s | 27.0, 29.6 s |

Replay was the largest part, and even its bound missed 5 s. So the work had to shrink, whatever the schedule.

A request replays if any of its stages loses all holders. With `h` holders of which each is lost with probability `p`, that
is `1 - (1 - p^h)^8`:

| Holders | 10% lost | Larger side | Smaller side |
|---|---|---|---|
| 3 | 0.8% | 26% | 94% |
| 6 | 0.0008% | 1.1% | 52% |

## Options

| Option | Result |
|---|---|
| Bound the replayed positions at admission | It would refuse prompts all day for a rare fault. Not built. |
| Replay only up to the stage that lost its blocks | The positions still cross the first links, which are as slow as the others. Not built. |
| A copy on all five standby candidates | Chosen. Alone it gave 1.4 and 4.9 s on the larger side, and 21.4 and 21.7 s on the smaller. |

A stage already has a connection to each candidate, and flushes its small copies to each together, so further copies add few
frames. With the synthetic model each adds 1/256 to a link's bytes, and link-bound `chat` in the simulator fell from 1,610 to 1,577
tokens/s. On real processes (6 pipelines of 2 stages on a loaded host, alternating), a hop took 206, 160 and 150 µs of CPU time with five copies,
and 155, 157 and 154 µs with two. Both reached the compute bound.

The count follows from costs, so a model with large rows keeps one copy, or two for a long context:

- All copies after the first take at most 1/16 of the prefill's time.
- Each further copy needs twice the free budget of the previous one, because its value falls geometrically.
- A turn whose prompt is mostly cached gets two. Five would send 110,000 positions four times for 875 new ones.
- Only two are restored after a fault. More would compete with its fetches.

## What remains

The 12 pipelines' candidates form only two or three different sets. So the smaller side lost 0%, 45%, 55% or all of its streams'
blocks in different runs, instead of about 52% in each. Different sets for each pipeline would narrow that range, but would make
some replay on the larger side five times as likely. With 60 pipelines there are about 12 sets.

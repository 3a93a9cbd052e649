# The prompts' share of a stage, and first tokens

## Problem

While tokens waited, prompts got a fixed third of a stage. So a prompt beside 15 streams took 3.1 times its device time, and `chat`
on one host had first tokens after 251 and 1,106 ms (p50 and p99). The aim was 170 and 600 ms, with a p99 longest gap of at most
150 ms, and a p99 of 4 s on 480 machines, whose links bind.

The limit is arithmetic. With a token time of 75 ms and a share `s`, gaps are `75 / (1 - s)`, so 150 ms allows at most a half. The p99
prompt has 206 ms of device time, which then takes 412 ms, and its last chunk needs about 40 ms more.

## Options, in a model of one ring

The model has eight stages, 15 streams and about 220 prompts. Each process also needs 70 µs for a position, beside its device.
Cells are the first token's p50 and p99, and the p99 longest gap, in ms.

| Rule | No CPU time | With CPU time |
|---|---|---|
| A third (300 prompts, 80 µs) | 198; 821; 105 | 199; 822; 108 |
| What an interval of 130 ms leaves: 0.46 | 153; 524; 130 | 154; 525; 138 |
| The same with half the window | 153; 524; 130 | 163; 685; 148 |
| The same with one chunk in a pass | 153; 524; 130 | 158; 529; 130 |
| Earliest deadline first: chunks run until a token has waited 130 ms since its last pass there | **93; 469**; 130 | 149; 550; 148 |

The guess was that deadlines would win, because a median prompt fits into one pause. They do only without CPU time. A burst leaves the
device waiting for the process, while a share lets the process forward chunks during the tokens' passes. A real model's prompt
needs many laps, so one burst gains little there either. Deadlines were therefore not built beyond the model.

## Options, in the simulator

`python -m benchmarks.first_tokens WORKLOAD --stages 4 --links fast slow`, one seed, with three pipelines and 60 s for `chat`, and two and
36 s for the others. First turns have 20,000 tokens. Cells are for the `chat` requests: first token p50 and p99; longest gap p99; mean
token time, in ms. The last column also has the doubled window below.

| Workload (prompts) | A third | A half | What 133 ms leave, unless the prompt has queued |
|---|---|---|---|
| `chat` (133) | 180, 797; 113; 77 | 130, 526; **151**; 78 | 135, 536; 134; 78 |
| `mixed` (21) | 231, 1,613; 61; 34 | 159, 1,703; 101; **56** | 160, 515; 71; 34 |
| `agent` (52) | 174, 718; 122; 83 | 127, 431; **161**; 84 | 139, 492; 137; 84 |
| Its two first turns | 3.4 s | 2.1 s | 2.4 s |
| `chat`, slow links (106) | 806, 5,322; 268; 88 | 805, 3,954; 264; 89 | 791, 4,342; 268; 89 |
| `mixed`, slow links (21) | 3,768, 11,032; 261; 63 | 1,775, 6,434; 272; 65 | 1,038, 7,239; 293; 71 |
| `agent`, slow links (40) | 903, 5,287; 330; 102 | 1,292, 8,372; 297; 100 | 1,035, 4,031; 329; 99 |

The rows with slow links are too small and too chaotic to rank the rules. With fast links, a fixed half exceeds the gap, and under
the standing queue of `mixed` it slows every token by 65%. The last rule was chosen: a single prompt delays the streams by its device
time at any share, so a larger share only concentrates that delay. It falls back to a third from a token time of 89 ms, as
after a fault. Replays, chunk sizes, the links' queues and admission's estimates still use the sustained share.

## On real processes

`benchmarks/targets.py chat` on 32 virtual cores of an AMD EPYC, three alternating pairs with equal seeds. All pass `verify`.

| Eight pipelines | b2dc862 | 55f5392 |
|---|---|---|
| First token p50 (ms) | 326, 315, 327 | 270, 278, 279 |
| First token p99 (ms) | 1,104, 1,175, 1,294 | 853, 997, 1,314 |
| Longest gap p99 (ms) | 170, 190, 159 | 187, 180, 185 |
| Tokens/s | 1,497, 1,491, 1,493 | 1,493, 1,482, 1,474 |

The cores bind here: a hop took 240 to 270 µs, 20 cores were busy on average, and each prompt needs eight at once.
So the aim is met in the simulator and missed on this host, where the gap already exceeded 150 ms at a third.
These runs precede the data path's speed work.

## Where the slowest prompts wait on 480 machines

From the histories of two runs of c363228 ([time-budget.md](time-budget.md)), with 827 and 916 prompts:

| | First run | Second run |
|---|---|---|
| Acceptance: p50; p99 (s) | 0.06; 0.30 | 0.06; 0.16 |
| A prompt of over 3,500 tokens, alone on its pipeline: p50; p90 (s) | 2.6; 3.8 | 2.6; 3.1 |
| The same beside another prompt | 2.7; 4.1 | 3.2; 4.7 |
| Positions/s that a pipeline's lone prompts achieved: p10; p50; p90 | 746; 1,299; 1,724 | 843; 1,270; 1,701 |
| Its slowest link, by the stages' estimate at one moment | 628; 1,632; 2,576 | 723; 1,463; 2,425 |

The three slowest of the first run, 6.2 to 7.4 s, were nearly alone. Their pipelines' estimates were 81 to 616 activations/s, while
other prompts achieved about 1,200 there. A stall lowers a link's estimate, and stage 0 derived its window from the lowest of seven,
so a low estimate could confirm itself. The window now assumes a link of twice the estimate. It costs a long replay that arrives
during a prompt one more lap of waiting. Short replays use another lane.

| One simulated pipeline, slowest link 1,900/s, machines stalled 8% of the time | Four prompts of 4,000 (s); the limit is 2.4 | Gap p99 (ms) |
|---|---|---|
| Window of one lap | 2.46, 2.83, 2.77, 2.49 | 271 |
| Two | 2.45, 2.48, 2.68, 2.53 | 285 |
| Four | 2.46, 2.49, 2.56, 2.57 | 280 |

**Routing and order gain little.** A queueing model of 60 pipelines with noisy estimates, home ranges and old statuses has a p99 of 3.4 s.
Differences of 0.1 s are noise.

| Change in the model | p99 (s) |
|---|---|
| Order by the remaining positions; never overtake a prompt that has fewer left; first come, first served | 3.3; 3.5; 3.2 |
| The squared price for overtaking, which lost tokens/s on machines | 3.2 |
| No home ranges; no old statuses; no noise in the estimates | 3.4; 3.4; 3.3 |
| A sample of 20 instead of 12; half the weight for stream counts | 3.4; 3.4 |

None was built. The first would also make short prompts wait for the last third of a 90 s first turn. What remains is the link:
4,100 positions need 2.5 s at the median rate, and 5% of the prompts are that long.

## Tokens in the bulk lane

If a pass's fixed cost dominates, tokens join the chunks' passes, and so travel on the bulk lane. When a busy pipeline's link got a round
trip of 200 to 400 ms, they waited for that lane's backlog. Now one late lap of tokens ends the mixing for 2 s. Real processes, on a
loaded host:

| Rule | Longest gap at each onset (s) |
|---|---|
| Before | 2.3, 3.4, 3.8, 4.7, 5.5, 5.6, 5.7, 14.5 |
| With the window of one lap | 1.0, 3.4, 3.5, 4.0, 4.5, 10.1 |
| No mixing once the averaged ring time is long, which takes 2.5 s | 1.2, 3.3, 3.4, 4.1, 4.8, 9.3 |
| No mixing at all | 1.0, 1.2, 1.5, 1.7, 4.1, 5.6 |
| No mixing after a late lap (19 onsets) | Median 1.7, maximum 4.8 |

## A copy's first frames

The share changed the timing of a failover test, whose gap then exceeded 150 ms. The cause was older: before a large copy, the link's window
restarted, but its frame size did not. Two frames sized for an outdated rate became the base delay, and the window then held 70 ms.
With both restarted, the gap fell from 127-155 ms on six seeds to 69-118 ms on eight.

## Admission of long prompts

- **One long first turn ran at a time.** Admission assumes that pipelines share one resource, and allowed a wait of twice the prompt's
  device time. For a prompt that needs over 30 s of every link, it now allows twice that time, on any pipeline within 1.5 times of the best.
  The first version let every pipeline take one. With four simulated pipelines, `chat` then got 774 refusals instead of none, its
  first tokens took 3.2 s instead of 1.0, and the first turns were moved 14 times instead of once. So they are limited to a quarter of the pipelines.
  With six, four first turns were accepted in 60 s instead of three, and `chat` was unchanged. The other refusals are right: the links are full.
- **Long default prompts displaced interactive ones** in an overload: 87 completed, against 150 without them. The rule for batch now
  applies to default prompts that are no shorter than the refused one, and only for a full queue, because it refuses most users. 125
  complete. The remainder goes to prompts that were accepted earlier.
- **Batch requests that share a running prefix got 429,** because their wait for it counted against their 1.5 s of queue: 9 of 12 on
  one pipeline, and now none. They still do if the oldest has more tokens of its own than it shares, since they then queue behind it.

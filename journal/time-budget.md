# Where the time goes

The question for real machines: at full size, how far is the cluster from its limit, and what do its machines wait for? One host
cannot answer it, because its cores bind first and its links are ten times faster.

## Method

480 stage machines, 9 entry machines and 6 for the load, each with two virtual cores. 900 closed-loop `chat` streams, default
settings, and 30 s without a fault after a warm-up of 15 s. Traffic crosses tunnels that use the machines' cores.

```sh
benchmarks/compare_hosts.py run ... --pipelines 60 --rank-links --run now --run bare:source=bare --run old:source=OLD/src \
  --defaults warmup=15,duration=30,startup=40,faults=kill:3+pause:2+entry-kill:1+mass-loss:1
benchmarks/compare_hosts.py report DIRECTORY --timing --verify
```

The device limit is the window's tokens at 5 ms and prompt positions at 0.05 ms, over 60 pipelines. The link limit is the same
work at each pipeline's slowest link, by its stages' estimate. Devices and links are timed by the stages' own counters, and CPU,
steal and disk by the kernel's. A stage computes while it sends, so the shares overlap.

## Before the scheduler's speed work: commit 38c6a48

One run of each. The link survey was still running in both windows ([link-votes.md](link-votes.md)).

| | 38c6a48 | Limit | Bare C ring | 0.4.3 |
|---|---|---|---|---|
| The window's work takes | 30 s | 18.7 s of the devices; 16.3 s of the links | | |
| Tokens/s | 7,127 | 11,430 | 7,473 | 6,852 |
| Start to a machine's first epoch: 50%; 90%; last (s) | 7.3; 8.9; 9.2 | | | 4.2; 4.6; 5.3 |
| First token: typical; slowest 1% (s) | 1.33; 7.6 | 0.85; 3.6 on the slowest link | 1.43; 16.8 | 1.37; 7.2 |
| A stream's token time: typical; slowest 1% (ms) | 120; 167 | 75 with 15 streams | | 124; 184 |
| A stream's longest gap without a fault: typical; slowest 1% (s) | 0.33; 0.71 | 0.075 | 0.28; 0.93 | 0.35; 0.76 |
| 3 stages killed. Moved streams continue: 50%; 90%; last (s) | 0.34; 0.39; 0.60 | As without a fault | | 0.43; 0.61; 0.80 |
| 2 stages paused | 0.36; 0.56; 0.65 | The same | | 0.51; 1.13; 1.18 |
| An entry node killed | 0.72; 1.41; 2.55 | The same | | 0.65; 1.38; 6.6, which reaches into the next row |
| 48 stages and an entry node paused | 0.73; 1.25; 3.97 | The same | | 0.77; 1.38; 13.4 |
| `verify` | Passes | | | One prompt had no token 6 s after the load ended |

| Share of the time | The 54 busiest pipelines | The other 6 | Entry machines |
|---|---|---|---|
| The device computes tokens; prompts | 61%; 3% | 40%; 1% | |
| The device waits for the previous stage | 35% | 59% | |
| A stage's link is the limit; the pipeline's worst link is | 9%; 31% | 4%; 16% | |
| The process uses a core | 22% | 14% | 65% |
| The host gives the cores to other tenants | 13% | 21% | 10% |
| Waiting for the disk | 0% | 0% | 1% |
| Sent | 48 MB/s | 18 MB/s | 1.9 MB/s |

**The devices wait for laps.** Each of a pipeline's 15 streams has one token in the ring, and a lap takes 120 ms, of which 40 are
its own passes. The rest is eight hops of a few milliseconds, prompt chunks on the same links, and the queues that this jitter builds.
The bare ring reaches only 5% more, so a cheaper hop cannot close the gap. More tokens in flight can: more streams, or drafts.

**Why the last ones were last.**

- The least busy pipelines have slower machines: 21% steal against 13%, and a slowest link of 857 activations/s against 1,212.
  The median link carries 2,900. Routing gave them 10 streams instead of 15.
- The slowest first tokens have more work and wait for others. Their 4,346 positions take 3.6 s on the slowest link, and
  5,293 positions of other prompts finished on that pipeline meanwhile. Admission took 0.5 s.
- An entry node's loss waits for the other entry nodes' event loops. At 0.6 cores they accept a prompt in 0.12 s, and in 0.3 to
  0.5 s on a machine with 30% steal or on the leader. One last token waited 3.2 s for its group's view change.
- After the mass loss, the worst streams had been hedged to one pipeline with a slow last stage, and left it after 2.7 to 5.7 s.
  The stream limit fell to between 630 and 800 for ten seconds, and 115 prompts got 429.
- One entry machine stalled for 0.47 s without any fault, and its 84 clients moved to other entry nodes.

## Tried: a squared price for the prompts that a new one overtakes

The slowest first tokens were long prompts that later, shorter ones overtook, while a third of the pipelines had no prompt at all.
Routing prices a prompt's own wait by its square, but the wait that it imposes linearly. Commit 3462b85 squared both.

| Three pairs, linear; squared | First token p50 (s) | First token p99 (s) | Tokens/s |
|---|---|---|---|
| Simulator, 20 pipelines with unequal links | 1.21, 1.11, 1.24; 1.36, 1.23, 1.41 | 14.3, 14.1, 17.8; 6.1, 4.3, 17.2 | 1% fewer |
| 160 machines, alternating | 0.94, 1.02, 0.97; 1.03, 1.16, 1.00 | 4.4, 4.8, 5.6; 4.7, 4.5, 4.7 | 3,144, 2,988, 3,046; 2,985, 2,817, 2,959 |

It did what was intended: other prompts' positions before the slowest 1% fell from 1,900-4,700 to 200-1,100. But the streams were
spread less evenly, and the long prompts' own 3 s on the link remained. It was removed, because it lost tokens/s in every pair.

## Long conversations across three sites

The question: do conversations of 110,000 tokens, with KV rows of 8 KiB, survive the loss of a site over links with real delays and
limited bandwidth? The simulator passes it, but has neither TCP nor the CPU time of a copy.

One run of commit c201cca on 60 two-core machines: each site has 3 entry nodes, 2 pipelines and a client. The round trips are 85, 140
and 200 ms, and a site sends at most 2 Gbit/s to another. 90 `chat` streams run beside 6 conversations of 70,000 to 143,000 tokens.
`--site-count 3 --run now:warmup=270,duration=60,faults=kill:3:15+site-loss:1:60,restart=12,conversations=6,config.model...`.

| | Measured | Limit |
|---|---|---|
| A conversation's first turn | 90 s, 105 s, and four over 120 s, when the load generator leaves | 88 s for 110,000 positions at 1,250 activations/s |
| Later turns: reuse; first token p50 and maximum without a fault | 99.8 to 100%; 1.1 and 3.3 s | 0.7 s for 875 positions |
| A stage is killed. Moved streams continue: 50%; 90%; last | 0.63; 1.29; 1.90 s | 0.27 s without a fault |
| A site is lost | 0.89; 1.38; 3.06 s. The last had 143,000 tokens, and continued from its copy at another site. | |

The running conversations survived. What the run showed beside that:

- First turns got 429 about 450 times before they were accepted, because one takes a pipeline's links for over a minute.
- Queued first turns were moved up to six times, some back within 5 s, and each move copies their blocks.
- One cached turn went to a restarted, empty pipeline at another site, because two first turns were queued where its prefix was. It
  was moved three times, and had its first token after 33.8 s.
- `verify` cannot pass on this run, because of the turns that the load generator left, and seven prompts that were open at its end.

The third had a cause that can be read in the code: a fetch was priced at the rate of the target's own ring, wherever the blocks were.
One from another site is now priced as an unmeasured link, 16 MB/s, where this run's cap allowed 31 MB/s for each stage. It has not run
on real machines again.

The run's output and epochs passed `verify`. Its `resume` check also failed, on a first turn's 89 s without a token.

## After the scheduler's speed work: commit c363228

Three alternating pairs with 0.4.3 and one bare ring, on 495 other machines, whose links formed three groups. The window is 25 s,
and the faults are `kill:3+entry-kill:1+mass-loss:1:14`. These machines lost less CPU time than those of the first table, so compare
only within this one. The link survey ended before the load, after 28 to 35 s. Cells list the three runs.

| | c363228 | Limit | 0.4.3 |
|---|---|---|---|
| The window's work takes | 25 s | 17.7, 18.3, 17.8 s of the devices; 14.8, 14.1, 12.5 s of the links | |
| Tokens/s | 8,112, 8,351, 8,415 | 11,400 on the devices; 9,241 in the bare ring | 7,929, 8,510, 8,765 |
| Start to a machine's first epoch, the worst run: 50%; 90%; last (s) | 5.2; 5.5; 5.9 | | 3.1; 3.5; 4.3 |
| First token, typical (s) | 1.00, 0.91, 0.92 | 0.7 on a pipeline's slowest link | 1.11, 0.95, 0.89 |
| First token, slowest 1% (s) | 4.5, 4.6, 4.2 | 2.7 for 4,100 positions | 6.0, 4.8, 3.8 |
| A stream's token time: typical; slowest 1% (ms) | 103 to 106; 134 to 149 | 75 | 98 to 110; 129 to 150 |
| Longest gap without a fault, slowest 1% (s) | 0.58, 0.66, 0.53 | | 0.70, 0.57, 0.54 |
| 3 stages killed. Moved streams continue: 50% | 0.29, 0.32, 0.28 | 0.24 for the other streams | 0.26, 0.24, 0.29 |
| 90% | 0.41, 0.37, 0.37 | 0.33 | 0.31, 0.30, 0.61 |
| Last | 0.59, 0.45, 0.57 | | 0.41, 0.34, 0.69 |
| An entry node killed: 50% | 0.29, 0.28, 0.30 | 0.22 | 0.37, 0.36, 0.42 |
| 90% | 0.37, 0.56, 0.51 | 0.31 | 0.51, 0.49, 0.66 |
| Last | 0.44, 0.68, 0.58 | | 0.71, 0.67, 2.03 |
| 48 stages and an entry node paused: 50% | 0.55, 0.64, 0.49 | 0.29 | 0.56, 0.56, 0.55 |
| 90% | 0.90, 1.02, 0.87 | 0.56 | 0.84, 0.86, 0.88 |
| Last | 1.9, 2.3, 1.6 | | 6.0, 7.9, 3.5 |
| Prompts that got 429 | 0, 0, 0 | | 102, 106, 102 |
| Cores of all entry processes | 4.4, 4.6, 4.7 | | 4.9, 5.0, 5.0 |
| CPU time for each position and stage (µs) | 279, 259, 262 | 60 in the bare ring | 262, 244, 244 |
| `verify` | All pass | | Two pass. One had a prompt without a token 6 s after the load ended. |

| Share of the time, second run | The 54 busiest pipelines | The other 6 | Entry machines |
|---|---|---|---|
| The device computes tokens; prompts | 72%; 4% | 41%; 1% | |
| The device waits for the previous stage | 24% | 58% | |
| A stage's link is the limit; the pipeline's worst link is | 8%; 31% | 5%; 15% | |
| The process uses a core | 23% | 14% | 52% |
| The host gives the cores to other tenants | 8% | 15% | 4% |
| Waiting for the disk | 0% | 0% | 1% |

The gain is the mass loss's tail, the entry node's loss and the 429s. Tokens/s and a stage's loss did not improve, and a hop costs 6 to 7%
more CPU time in every pair, probably for five KV copies instead of two. The last pipelines are again those with more steal and a slowest
link of 500 to 900 activations/s, against 1,400 to 1,700. A link's estimate is one sample, so the report's split of a slow first token
can add up to more than the wait.

**A random third of the machines and clients, cut off for 60 s** (one run; the cut took up to 5 s to reach all machines):

| Longest gap (s) | Streams | 50% | 90% | Last | Simulator's last |
|---|---|---|---|---|---|
| Larger side | 615 | 6.5 | 8.2 | 11.1 | 4.1 |
| Smaller side | 309 | 13.9 | 20.7 | 57.6, then 34.4, then 26.3 | 4.4 to 25.5 |

No stream was lost or wrong, but **`verify` failed `resume`**. The three longest waits were among five streams that an entry node started
from the client's POST alone, so it had found no record of their tokens. The worst one had 318 tokens to generate again. The other 304
continued within 22.6 s. On the larger side, nearly all pipelines were rewired 3 to 5 s after the cut, and the streams that had to move
then got their token within another second or two.

## What stands in the way

- **Tokens/s, at 1.4 times the limit.** The devices wait for laps, and the bare ring is only 10% faster. Drafts would put more tokens into a lap.
- **First tokens** are within twice the time of their positions on the slowest of seven links, and that link is half as fast as the median.
- **A single fault's gap** is within 0.1 s of the other streams' at the median. Their own tail comes from machines that stall for 0.1 to 0.5 s.
- **A partition** waits for regrouping, then for replays. The client that only has text waits for regeneration, so the resume would have
  to carry its token ids. The cut also caused 2,198 moves for balance, up to 12 of one stream in 10 s, and 592 for the planner's regrouping by
  link rate, which began 6 s after the cut. Their cost was not isolated.
- **Entry nodes** use 0.5 cores each, only 8% less than in 0.4.3, where one host had shown 27%. They write 10 MB/s to disk, twice as much as 0.4.3.

## After the data path's and the prompt share's changes

The questions for real machines: do the larger chunks, the doubled window and the larger prompt share help or hurt on links that bind,
and does a partition that reaches its machines over seconds still pause streams for over 30 s? 160 stage machines suffice for both.

Three alternating pairs on 160 stage, 9 entry and 3 client machines, with 300 streams. These machines lost 11 to 25% of their time to
other tenants, and their slowest links carried about 1,000 activations/s.

| | 10d3106 | 3156513 |
|---|---|---|
| Tokens/s | 2,369, 2,426, 2,491 | 2,425, 2,580, 2,370 |
| First token, p50 (s) | 1.43, 1.52, 1.32 | 1.34, 1.25, 1.52 |
| First token, p99 (s) | 8.3, 12.0, 9.3 | 7.7, 7.1, 7.9 |
| CPU time for each position and stage (µs) | 339, 339, 317 | 298, 307, 294 |
| Cores of all entry processes | 2.8, 2.8, 3.0 | 2.9, 2.9, 3.1 |
| Fault gap: 2 stages killed (s) | 0.43, 1.02, 0.51 | 0.60, 0.52, 0.63 |
| An entry node killed (s) | 0.44, 0.95, 0.66 | 0.92, 0.77, 0.71 |
| 16 stages and an entry node paused, 6 s after that kill (s) | 1.44, 2.61, 1.47 | 1.25, 3.45, 3.55 |
| `verify` | Two pass. One had a prompt without a token 6 s after the load ended. | All pass |

- The first tokens' tail and the hop's cost fell in every pair. Tokens/s did not change.
- The entry nodes gained nothing. Each uses 0.3 cores for 33 streams, against 0.5 for 100, so most of it does not follow the traffic. A
  profile of one found no single cause: received frames 31%, writes to clients 11%, the disk's thread 7%, ticks 5% and progress 5% of the
  time that holds the interpreter's lock. A quarter of the process's time was in the kernel.
- In the two slow mass losses, some clients stayed on the paused entry node until it was killed 3 s later. The client gives a node whose port
  is open twice the longest recent stall of any node, and another had just restarted. That is an inference, because the client logs no such
  decision. A machine that is really gone has no open port. One finished stream also waited those 3 s for its outcome, which was not traced.
- A random third was cut off for 60 s, once. The larger side's longest gaps were 3.7 s (p50) and at most 4.9 s, and the smaller side's 4.4 and
  13.8 s. Detection took 3.2 s of that on both sides. `verify` found no violation.

## Three sites, with power losses

The question: do long conversations outlast a site's loss, and then the power loss of one and of all entry nodes? One run of commit 6728029
on 60 machines, with the sites and the load of the first such run, and `status_clients=2`.

| | Measured |
|---|---|
| First turns of 70,000 to 142,000 tokens | 50 to 98 s, and the load generator left one after 120 s. 155 prompts got 429 meanwhile, against about 450. |
| A first turn's moves for balance | At most one, against up to six |
| A stage is killed; a site is lost: the longest gap of any stream | 2.5; 2.2 s |
| A later turn that began while its pipeline lacked a stage | Its first token took 69 s, with 99.7% reuse |
| All entry nodes lose their power, and are back after about 6 s | `chat` streams paused for up to 14.5 s. Two conversations paused for 28 and 38 s, and two later turns waited 30 and 33 s. |
| 741 background requests, with cancels and deletes | Every one had a final status, and no answer contradicted an earlier one |

The restarted entry nodes did not know where the conversations had run. They opened them on other pipelines, one of them at another site,
although the blocks were intact where they had been. The causes are in
[the scheduler's bugs](scheduler-bugs.md#long-contexts-ran-away-from-their-kv-blocks).

## 480 machines, with drafts and the new data path

The questions: does the partition that failed `verify` at this size now pass, and do the first tokens and the hop's cost hold against 0.4.3?
Gossip, regrouping and the entry nodes' load all grow with the size, so 160 machines did not answer them.

Commit 1dad468, with the method of the runs of c363228. [docs/performance.md](../docs/performance.md) has the table. These machines were slower
than those: the bare ring made 7,751 tokens/s instead of 9,241, and the slowest links bound about as much as the devices, at 14 to 20 s of each 25.

| Three pairs | 1dad468 | 0.4.3 |
|---|---|---|
| Tokens/s | 7,124, 6,840, 6,357 | 7,024, 7,100, 6,871 |
| The window's work, on the devices; on the slowest links (s of 25) | 15.5, 14.9, 13.9; 15.5, 17.1, 20.0 | 15.3, 15.5, 15.0; 16.5, 15.0, 17.4 |
| Longest gap without a fault, p99 (s) | 0.76, 0.96, 1.05 | 0.77, 0.71, 0.70 |
| Hedges; takeovers in the fault-free window | 99, 134, 90; 13, 20, 36 | 46, 66, 22; 0, 0, 3 |
| Start to a machine's first epoch, p50 (s) | 8.0, 6.3, 9.9 | 5.1, 4.4, 4.0 |
| An entry node killed. Moved streams continue: 50%; last (s) | 0.34, 0.36, 0.36; 2.06, 1.26, 1.78 | 0.49, 0.88, 0.59; 1.32, 1.98, 0.97 |
| The mass loss: 50%; last (s) | 0.87, 0.83, 0.99; 5.7, 4.1, 3.7 | 0.80, 0.75, 0.78; 9.7, 12.3, 10.7 |

**Without a fault, this commit was worse than 0.4.3** in two pairs of three. One host then showed the same, and most of it came from
[larger reads and chunks](data-path.md#two-of-these-changes-were-removed). Their removal has not run on machines. The entry node's tail, the
needless takeovers and the slower start were not traced.

| A random third cut off for 60 s: longest gap (s) | Streams | 50% | 90% | Last | c363228's last |
|---|---|---|---|---|---|
| Larger side, by client host | 656 | 4.2 to 4.5 | 5.8 to 6.1 | 9.3 | 11.1 |
| Smaller side | 335 | 8.5 to 9.0 | 21.1 to 21.3 | 23.6 | 57.6 |

No stream was generated again for long, so the signed token ids did what they were for. One prompt on the smaller side waited 30.1 s for its first token.

**The heal is now the weak part, and `verify` failed `durability`.** The load ended about 20 s after the heal, and 8 s later 269 of about 900 requests
were still open. Most were still getting tokens although a cancel had been sent. Others had all their tokens and no end, one of them for 15 s. The entry
nodes made 98 view changes in those 25 s, at 0.6 cores each, and streams in most groups waited 2 to 9 s for their outcome meanwhile. That the view
changes are the cause is an inference. The run ended there, so it does not show that these requests finish. 160 machines did not show it, and the
simulator has no CPU time.

## 480 machines: the heal, and the entry node's tail

The questions: what delays outcomes and cancels after a heal, do those requests finish, and where do the slowest streams of a killed entry node wait?
160 machines showed neither. Beside the load, a UDP probe records when each pair of entry and client machines can really exchange packets, and how
long the first packet to a stage machine takes, because the network's tunnels may explain a part of both.

Commit bbbe7c7 collapsed in both runs. The probe's p99 stayed under 70 ms, also for first packets, so the network was not the cause.

| | Open at the end | Longest gap (s) |
|---|---|---|
| A third cut off, and healed 30 s before the load ended | 371 | 21.5 |
| Four entry kills 8 s apart, then a mass loss | 481 | Over 23 |

One entry kill, as in all earlier runs, had hidden this. Here the gaps grew with each kill. The causes are in
[the disk thread's wait for the GIL](request-log-speed.md#the-disk-thread-starved-for-the-gil), [the view changes](request-log-groups.md) and
[the resume's read](takeover-attach.md).

The next question: which changes end that collapse? One host's cores are too fast to show it. 60 pipelines of two stages put the same 900 streams on the entry nodes
with 135 machines (`--stage-count 2`, `config.compute.delay_ms=6.5`), at about a quarter of the cost. bbbe7c7 collapses there too. Four entry kills, on one cluster:

| | Fault gap, p50; p99 (s) | Cores of all entry processes |
|---|---|---|
| 0.4.3 | 0.61; 1.19 | 6.0 |
| ec3a41b, two runs | 0.43; 1.01 and 0.33; 0.83 | 5.3 and 5.2 |
| With a pause after each view change, not kept | 0.35; 0.93 and 0.40; 1.18 | 5.2 and 5.2 |

## Three sites, with several faults in a row

The question: do the fixes for the 38 s and the 69 s pauses hold on real links, and does such a run pass `verify`? One run of e2baa5e on the 60 machines
of the earlier runs, with activations of 8 KiB, so that a first turn's own prefill is short, and `faults=kill:3:10+site-loss:1:40+external:1:50,restart=12`.

- After the power loss of all entry nodes, the two running conversations continued on their pipelines within 9.5 s, as the `chat` streams did.
- The kills were 10 s apart instead of 15, so two pipelines were broken at once. Three conversations then paused for 82, 92 and over 120 s, and two turns waited 35
  and 48 s. See [the scheduler's bugs](scheduler-bugs.md). The load generator left one of them, so the run cannot pass `verify`.

## 480 machines: release 0.5.0

The question: do the targets hold for the release, with several entry kills in a row, and does the partition now pass `verify`?
[docs/performance.md](../docs/performance.md) has the table, for commit 74a2bd8. The window's work needed 11 to 12 s of the devices and 14 to 16 s of the slowest links, out of 20.

| Three pairs | 74a2bd8 | 0.4.3 |
|---|---|---|
| Hedges; takeovers; moves in the fault-free window | 84, 16, 53; 31, 20, 64; 29, 36, 38 | 7, 19, 17; 20, 7, 16; 0, 0, 1 |
| An entry node killed. Moved streams continue: 50%; 90%; last (s) | 0.44, 0.43, 0.45; 0.63, 0.69, 0.80; 1.5, 1.3, 2.2 | 0.61, 0.57, 0.54; 0.90, 0.79, 0.78; 1.8, 1.4, 1.1 |
| The mass loss: 50%; last (s) | 0.99, 1.00, 0.86; 3.4, 2.4, 2.7 | 0.94, 0.77, 0.98; 6.8, 9.8, 11.4 |
| Tokens/s in the 14 s after it | 4,328, 4,100, 4,400 | 3,608, 4,242, 3,516 |

The link survey ended 41 to 47 s after the start, during the warm-up, so its regrouping may explain the moves. The third run's tail was not traced.

| A third cut off: longest gap (s) | Streams | 50% | 90% | Last |
|---|---|---|---|---|
| Larger side | 570 | 4.9 | 5.8 | 6.7 |
| Smaller side | 286 | 15.5 | 23.3 | 28.4, and 31.5 for a stream whose first token came during the cut |

After the heal, a stream's end followed its last token by 0.5 s (p50) and at most 3.7 s, and no request was open at the end. Two of the three slowest streams
had prompts of 4,000 tokens, and all three were moved for balance three to eight times during their replay. Whether those moves helped was not measured.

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

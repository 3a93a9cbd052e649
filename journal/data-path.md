# The cost of a hop

## Problem

The first version needed 175 µs of CPU per hop, where a bare uvloop ring with AES-GCM (the floor) needed 61.

Figures are from `benchmarks/data_path.py` on 32-core AMD EPYC virtual machines with Python 3.11.7, built without PGO.
The *dedicated* machine ran nothing else, but had a busy host: the floor cost 107 to 130 µs per hop there. The *shared*
machine ran other tests, and the floor cost 59 to 96 µs. Compare only within a row. In an accidental comparison of two
identical trees, the median first token differed by up to 13%.

## Roofline

| Bound | Arithmetic |
|---|---|
| Work per 64 KiB, warm | Encrypt 7.1 µs, decrypt 4.3 to 6.4, transform 5.5 to 8.7. |
| Cores | A stage is serial, so a pipeline makes at most one token per hop time: 17,000/s at 59 µs, 8,000/s at 125. |
| Default delays | 200 tokens/s. A lone token takes 40 ms. 1,000 prompt positions take 50 ms, or 133 ms beside decode. |
| First token | A hop costs more CPU than the 50 µs prefill delay, so the cores bind: 1,000 positions at 125 µs take 125 ms. |

## Results on the dedicated machine

Ranges of three runs. Light cases ran side by side. The commit is the one measured.

| Case | `baseline` | Now | Commit | Target |
|---|---|---|---|---|
| `throughput`, tokens/s | 3,566-3,572 | 4,388-4,539 | fd87a79 | |
| The same, share of the floor | 51-58% | 65-72% | fd87a79 | 70%: missed |
| The same, last measurement | | 4,268-4,429; 62-63% | 7d4ae0c | |
| The same, times xoscar | 2.2 | 2.7-2.8 | fd87a79 | 4: missed |
| The same, times Ray Compiled Graph | 0.9-1.3 | 1.1-1.6 | fd87a79 | 2: missed |
| CPU per hop, times the floor | 1.9-2.1 | 1.52-1.54 | 7d4ae0c | 1.3: missed |
| `roofline` | 97.3-97.9% | 97.7-97.8% | 7d4ae0c | 97% |
| `single-stream`, above the floor | 1.6-2.2% | -0.1 to 1.8% | 94b127e | 3% |
| `first-token`, median | 339-417 ms | 226-229 ms | 22cef15 | 150 ms: missed |
| `chat`, slowest first token of 54 to 78 | 1.6-3.3 s | 1.8-2.6 s | 22cef15 | 1 s: missed |
| `chat`, p99 gap over the median | 2.6-3.5 | 1.7-1.9 | 22cef15 | 2 |
| `chat`, CPU per hop | 216-217 µs | 213-241 µs | 22cef15 | |
| `long-prompt`, p99 gap (76 ms before) | 192-235 ms | 129, 130, 164 ms | 7d4ae0c | 152 ms: two of three |
| `long-prompt`, 8,000 / 16,000 / 32,000 tokens, medians | 2.3 / 4.3 / 8.8 s | 2.8 / 4.9 / 9.9 s | 7d4ae0c | linear |
| `idle`: RSS, CPU | 66 MiB, 0.12-0.16% | 56 MiB, 0.13-0.16% | 94b127e | 80 MiB, 1% |
| `kv-copies`, lost tokens/s | no copies | -3.9, 1.1, 2.9% | fd87a79 | 5% |

The host delayed the baseline's `chat` runs more (11 to 68 s of CPU wait, against 2 to 53 s), which overstates that gain.
An earlier `long-prompt` series overlapped the verification of a `chat` run on all cores, and had p99 gaps of 141, 302 and
407 ms. The cause of the lower share of the floor at 7d4ae0c was not isolated.

## Each change by itself

| Change | Without | With | Machine, runs |
|---|---|---|---|
| AES-GCM frames (see transport.md), CPU per hop | 175 µs | 113 µs | shared, 1 |
| glibc keeps freed buffers, prefill with 1 MiB chunks | 268 µs, 24-56 page faults per position | 89 µs, under 2 | shared, 1 |
| The same with 256 KiB chunks | 115-131 µs | 120-144 µs | dedicated, 3 |
| Tokens to entry nodes in batches (4 ms version), CPU per hop | 168, 194, 198 µs | 151, 176, 190 µs | dedicated, 3 |
| The same, entry node CPU per token | 106 µs | 57 µs | shared, 1 |
| Timer expires early and spins, share of the roofline | 97.3, 97.8, 97.6% | 97.7, 98.2, 98.1% | dedicated, 3 |
| Event loop turn after each prefill chunk, `chat` p99 gap | 251, 214, 155 ms | 249, 167, 144 ms | shared, 3 |
| The same, `long-prompt` p99 gap (94b127e, 7d4ae0c) | 151-166 ms | 129-164 ms | dedicated, 3 |
| The same, first token of 32,000 | 7.7-7.9 s | 9.2-10.6 s | dedicated, 3 |

The allocator setting and the smaller chunk remove the same page faults, so their gains do not add. The setting stays for
larger activations and KV messages. The timer's lead adapts to a mean spin of 15 µs and not to a quantile of lateness,
which would spin longest on a saturated machine. No pass is backdated to the previous deadline.

## What failed

- **Smaller chunks did not save CPU.** 1 MiB chunks cost 89 to 132 µs per position, and 256 KiB 120 to 144. The smaller
  ones stay for their first token (215-231 ms against 227-261) and because they hold a link or a stage more briefly.
- **Coalescing the writes of one loop iteration** gave 1,056 and 1,627 tokens/s against 1,819 and 3,227 (shared), with no
  CPU saved. With 15 streams on 8 stages, a batch leaves other stages idle.
- **CUBIC instead of BBR** looked like a gain in one run (74 against 94 µs per position). In three dedicated runs it was
  within the noise. Neither `SO_RCVLOWAT` for incomplete frames nor four connections on loopback showed a gain.
- **Ending an overdue pass between two reads** left the `chat` p99 gap no better (377-810 ms against 406-484, on a
  saturated machine). It pointed to the cause: uvloop makes up to 32 reads of one socket before it polls any other.

## The last profile

A middle stage in `throughput`, from `perf`: kernel 40%, interpreter 26%, AES-GCM 17%, numpy and xxhash 9%, libc 5%.
Outside encryption, the socket write and the model, no Python function has more than 4%. The rest of the distance to the
floor is spread over about 35 small calls for the actor envelope, the fence and the scheduler. Garbage collection did not
appear. At default delays every hop starts from sleep, and even the floor then costs 320 to 390 µs.

## Second pass: buffers, pacing and wake-ups

Runs of 10 s differed by more than most changes. So all variants were started at once and loaded in turn, in random order,
for 0.1 to 2 s each. Each figure below is the median ratio over 6 to 50 such rounds. Identical trees then differed by up to
3% in CPU and 7% in rate. The shared machine has AVX-512 and 1 MiB of L2 per core, and the dedicated one has neither. That,
more than a busy host, is the likely reason why a hop costs twice as much there.

| Change | Effect by itself | Machine |
|---|---|---|
| Reno instead of BBR within one machine | Prefill: CPU -17%, rate +18%. Decode: none. | shared |
| Pooled buffers, and the header written behind the payload instead of a join | CPU -5% in prefill, -3% in decode | shared |
| No timerfd for a deadline that has passed | Prefill: CPU -6% | shared |
| Small frames without views | Not measured alone | |
| A stage that decode keeps over 50% busy polls for 600 µs before it sleeps | `throughput` +18%, CPU +5%. With all nodes on 2 cores: -1%, +2%. | shared |
| The same, first version (by arrival rate) | `throughput` +8, +8, +12%; CPU +1, +6, +3% | dedicated |
| Chunks of 8 positions instead of 4 | Prefill CPU -14, -15, -12%; first token -8, -7, -6% | dedicated |
| The same, only while a position takes under 0.3 ms (kept) | Prefill CPU -4 to -7%; first token and `long-prompt` gaps unchanged | shared |
| Entry node: garbage collection threshold of 10,000 | Prompts/s +5 and +13% | shared |
| Entry node: log batches every 15 ms instead of 4 (10 ms was kept) | Prompts/s +8% | shared |

The first pass was wrong about congestion control and about chunks: its noise hid both. A call graph showed BBR's pacing
timer, whose interrupts alone took 8% of a prefill stage. The floor ring keeps the system's BBR, which made no measurable
difference to decode.

Polling trades CPU for rate. Decode tokens travel in a convoy whose first token wakes every stage, so stages were only 65%
busy. A stage with a compute delay never polls, because its passes end on the timer.

The 999 prompts/s of one entry node was a real limit, not an offered rate: the load is a closed loop, and the event loop's
thread was 93% busy.

### Results of the second pass

Three alternating runs on the dedicated machine. Each ratio is against the floor or peer of the same run. 68eced0 also
contains unrelated changes to admission and KV copies.

| Case | e3f2e27 | 68eced0 | Target |
|---|---|---|---|
| `throughput`, tokens/s | 4,319, 4,465, 4,406 | 4,914, 5,372, 6,166 | |
| The same, share of the floor | 61, 67, 66% | 66, 76, 87% | 70%: two of three |
| The same, times xoscar | | 2.9, 3.1, 3.4 | 4: missed |
| The same, times Ray Compiled Graph | | 1.2, 1.6, 1.8 | 2: missed |
| CPU per hop | 193, 183, 197 µs | 191, 178, 157 µs | |
| The same, times the floor | 1.56, 1.48, 1.58 | 1.71, 1.52, 1.30 | 1.3: missed |
| `prefill`, positions/s (in steps of 250) | 5,248 in each | 7,497, 6,747, 8,746 | |
| The same, CPU per hop | 157, 157, 158 µs | 108, 120, 92 µs | |
| `first-token`, median | 237, 223, 241 ms | 187, 205, 188 ms | 150 ms: missed |
| `roofline` | | 98.5, 98.4, 98.6% | 97% |
| `single-stream`, above the floor | | 0.3, 1.8, 1.5% | 3% |
| One entry node, prompts/s | 1,081, 1,070, 1,156 | 1,014, 964, 1,149 | 1,000: two of three |
| One entry node, tokens/s | 82,252, 81,698, 82,031 | 81,149, 80,491, 81,180 | 30,000 |

The floor itself was 3.9 to 4.3 times xoscar and 1.9 to 2.1 times Ray Compiled Graph, so on this machine those two targets
ask for the floor's own rate. At that rate, 1,000 positions take 134 to 142 ms. On the shared machine, one `first-token` run
gave 128 ms.

### What failed

- **Reno between machines** filled the queue of `slow-link`: the median decode gap rose from 97 to 152 ms.
- **Choosing Reno before connecting** also removes the pacing that BBR leaves switched on, 3% of the samples. It gained
  nothing on the shared machine and 1 to 5% of CPU on the dedicated one, which is near the noise.
- **A sender thread** made the first token 53% slower when it encrypted and wrote, and 40% when it only wrote.
- **Uninitialized buffers from numpy** instead of a pool, **64-byte alignment** and a **68 KiB receive buffer** changed nothing.
- **A prefill window** of 128 positions instead of 384, meant to keep chunks in the cache, changed nothing. 64 was 15% slower.
- **Chunks of 2 positions** cost 18 to 28% more CPU. Chunks of 16 saved 18% on the dedicated machine, but gave no earlier
  first token than chunks of 8.
- **Polling between prefill chunks** cost 4 to 10% more CPU and gained nothing.
- **Deciding whether to poll in a callback after each hop** cost 6 to 12% on two cores, where no stage polls. The decision is
  now made once per 20 ms.

### What remains

Without sockets and in a tight loop, a decode hop executes 1,400 bytecodes and takes 22 to 35 µs. The same code takes 44
to 56 µs between real system calls, to which a write adds 18 to 31 and a read 8 to 16. Two experiments bound what less
Python could save. Bypassing the scheduler and the device for decode, with a second copy of the checks, saved 7% of the CPU.
Neither sealing nor copying KV blocks saved 7% more. Neither was kept.

## Third pass: toward 0.65 of release 0.4.3

The targets were 0.65 of 0.4.3's CPU time for a hop in `chat`, and 0.65 of the bare AES-GCM ring's tokens/s without delays.
**The first is missed, at 0.95, and the second holds only on a machine where 0.4.3 nearly met it.** The profile is flat, and more than half of a hop moves bytes through cold caches.

### Method

`benchmarks/hop_cost.py` gives each checkout a cluster and sends all the same requests, whose texts must be equal. Its `chat` case has the
workload's mean lengths. The first version loaded the clusters in turn, and identical work then differed by 10 to 20% between rounds, even
on a machine that ran nothing else. That hid every change, and wasted one series. Clusters that work at once on the same cores meet the same noise.

The *Intel* machine (model 207, Python 3.11.7 without PGO) was shared, and lost between 0 and 90% of its time to other tenants.
The *AMD* machine had 32 cores and ran nothing else. Ratios are medians of those within each round, with their range. They include the entry nodes.

### Results

Commit 4b99e55 against release 0.4.3. 10d3106 is where this pass began.

| CPU time for a hop | 0.4.3 | 10d3106 | 4b99e55 | Its middle stages | Machine, rounds |
|---|---|---|---|---|---|
| `chat` | 238 µs | 1.02 (1.01-1.05) | 0.96 (0.94-0.99) | 0.92 | AMD, 5 |
| `chat` | 156 µs | | 0.95 (0.93-1.00) | 0.91 | Intel, 6 |
| `decode` | 541 µs | 1.09 (1.06-1.10) | 0.99 (0.95-1.01) | 0.91 | AMD, 5 |
| `prefill` | 141 µs | 1.03 (1.01-1.05) | 0.89 (0.86-0.89) | 0.88 | AMD, 5 |
| `decode-no-delay`, in turn | 211 µs | 1.05 (0.82-1.17) | 0.94 (0.83-1.03) | 0.93 | AMD, 8 |
| The same | 190 µs | | 1.10 (0.84-1.14) | 1.06 | Intel with heavy steal, 5 |

Without delays, the AMD machine made 4,055 to 4,852 tokens/s, or 0.65 (0.52-0.67) of the bare ring in the same round. But 0.4.3 made 0.58 (0.50-0.64) there, not the
0.42 from which the target was set, so the gain is about a tenth where a half was asked. On four Intel cores with heavy steal both made about 0.57.

The three entry nodes of this one pipeline use a fifth more than those of 0.4.3. Their traces show more periodic work for the request log.

### Each change by itself

Middle stages in `chat`, each against the row above. A difference under 2% is unresolved. The AMD series ran 12 clusters at once and saturated the cores.

| Change | Commit | Intel, 3 stages, 6 rounds | AMD, 8 stages, 12 rounds |
|---|---|---|---|
| Buffers in size classes and aligned, and a chunk in one read | a17b62e | 0.96 | 1.00 |
| The cost is fitted from one routine pass in 8 | 7cd151e | 0.98 with the next | 0.99 |
| The timer's descriptor is not read if it is set again | 21e5f6c | | 0.97 |
| The decode lane is pulled at the end of a pass | 4929e6e | 0.97 | 1.02 |
| Aligned synthetic weights, and stage 0 embeds into the frame's buffer | b76e9ce | 0.98; stage 0: 0.93 | 1.00; stage 0: 0.92 |
| Chunks of 16 positions instead of 8 | 435797f | 0.99, with 8 stages | 0.99; `prefill` on Intel: 0.94 |
| Less work in the worker, the queue and the device | b36a51f | 0.99 with the previous | 0.98 |
| Fewer acknowledgements on a fast link | Not kept | 0.97 | 1.01 |

Pulling cut a busy stage's sleeps from 1,616 to 936 for 800 tokens. It does nothing on saturated cores, where a process rarely sleeps.
The acknowledgements stay, because their gain is unresolved and the window's estimator needs them on the links that bind.

**A possible cost.** In the saturated series, every commit from a17b62e on made 124 to 127 tokens/s, against 136 to 139 before it. With spare cores the
difference was 0 to 5% in `chat`, and none in `decode`. The cause was not isolated. A whole chunk is now read and decrypted before a timer can run.

### The KV copies

On 480 machines a hop had cost 6 to 7% more than in 0.4.3, and five copies instead of two were suspected. Six pipelines of 3 stages, AMD, 12 rounds:

| | Against 0.4.3 |
|---|---|
| 10d3106, limited to two copies | 1.024 (1.01-1.04) |
| 10d3106 | 1.058 (1.04-1.08) |
| b76e9ce | 1.027 (1.01-1.05) |
| 7f4aaad, which defers the further copies | 1.022 (1.01-1.03) |

So the copies explain 3.4 of the 5.8 points. Every standby got a frame each 50 ms during a prompt. Now only the first does, and the others get the blocks at the usual
interval, and as early as before when the prompt ends. For a prompt of 1 s, as between machines, the simulator counts 8 frames instead of 16 for each.
A prompt took only 0.26 s here, and the gain is unresolved. Reading 15 cgroup files each second was about another 1%. Since 7c550aa, groups without a limit need a third of them.

### Where a hop's time goes now

Timers around the handlers of a middle stage, in one round of `chat` on the Intel machine: 750 tokens, 3,550 prompt positions, 666 ms.
The timers add about 5%. The last column is the same step in a tight loop.

| µs | A token | A position of a chunk of 16 | Warm |
|---|---|---|---|
| Read the socket | 39 | About 10, in the event loop | 11 with the write |
| Decrypt, and dispatch the frame | 53 | 14 | 6.1 |
| Transform | 47 | 21 | 6.6 |
| Encode and encrypt | 51 | 13 | 6.1 |
| Write the socket | 39 | 17 | |
| **Sum of these** | **229** | **75** | **30** |
| Check, queue, fence and statistics | 92 | 9 | |
| The device's timer | 32 | 1 | |
| Acknowledgements | | About 8 | |

Sealing KV blocks takes 2% of the round, heartbeats 1.4%, and the other timers and gossip 1.2%. Stage 0 takes 744 ms, and the last stage a sixth less than a middle one.

**The floor.** The first five rows alone are 102 µs for a hop of this mix. The bare Python rings agree: 220 µs for a token after a sleep of 5 ms
and 62 µs for a prompt position, or 90 µs. Entry nodes add 15 to 25 µs. So a stage with no scheduler, fence, window or KV cache would cost 0.67 to 0.81 of
0.4.3's 156 µs. The target is below that. It needs fewer passes over the bytes, or no interpreter.

**The interpreter.** A decode hop executes about 2,400 bytecodes in 65 calls, and no function has over 6% of them. One takes about 55 ns here,
also without delays. Removing every forwarding layer that could go without a second copy of the checks would save about 400, or 4% of `chat`.

### What failed, or was not built

- **Huge pages** for the interpreter's heap and the buffers (`MADV_COLLAPSE` after the imports) saved 7, 4 and 0 to 4% in three series, and for the
  buffers alone 1 to 2%. But the collapse took 0.6 to 3.4 s in this virtual machine and stopped the event loop for up to 1.2 s, and one huge page fault took 49 ms.
  A pause costs more than that gain. The code was not committed.
- **Integer sequence slots.** Decoding a header, finding its sequence and encoding it again takes 1.4 µs with the attempt's id, and no less with
  an integer. That is under 2% of a hop even when cold, so slots would only add a table that both ends must agree on.
- **A channel object for each epoch,** past the actor's dispatch, would skip about 130 bytecodes. The lane's end became a small class
  (`links/decode_input.py`), and frames still pass the one path that tests intercept.
- **Pulling prompt chunks** was not built. A chunk that waits in the socket delays its acknowledgement, so the window would take a busy device for a slow link.
- **A pool of 32 MiB** for each size class, instead of 6, changed nothing (1.02 of the CPU time).
- **One read of 1 MiB** for every connection let five frames of a backlog pass before any timer. A read now has room for the connection's latest frame.
- **Wrong guess:** the per-call profile put the cost fit at a tenth of a decode hop, and the buffer pool at 4%. The profiler's own cost inflates small calls.

### Two of these changes were removed

`hop_cost.py` has one pipeline, and measures CPU time. `benchmarks/targets.py chat`, with 8 pipelines on 32 AMD cores, showed what it could not.
Cells are the p50 and p99 of the streams' longest gaps in ms, and tokens/s.

| Version | Runs |
|---|---|
| 0.4.3 | 127, 181, 1,495; 125, 171, 1,482; 118, 156, 1,493 |
| 54922b6, alternating with it | 194, 342, 1,401; 186, 305, 1,440; 194, 287, 1,430 |
| With reads of 260 KiB (6% of the CPU time stolen) | 157, 242, 1,420 |
| With chunks of 8 positions | 179, 269, 1,439 |
| With the prompts' share fixed at a third | 161, 277, 1,431 |
| With all three | 116, 166, 1,495 |
| f37be38, with the first two | 140, 194, 1,475; 137, 183, 1,467; 134, 172, 1,473 |
| With all three, alternating with it | 120, 159, 1,492; 118, 163, 1,504; 125, 201, 1,485 |

The larger reads (a17b62e, bd78463) and chunks (435797f) saved a few percent of CPU time, and cost over 100 ms of the gap, so f37be38 removed them.
The prompts' larger share stays. It costs about 15 ms of the median gap and 1.4% of the tokens/s. Its first tokens took 310, 282 and 277 ms (p50)
instead of 311, 299 and 307, and 1,080, 1,297 and 1,110 ms (p99) instead of 1,204, 1,305 and 1,266.

# Link groups from the sum of several probes

**Problem.** On 96 and 480 rented machines in 3 groups, the survey reached its limit of 8 groups and rejected itself in 6 of 7
runs. Pipelines then crossed slow links: 1,650 to 1,740 tokens/s and a p99 first token of 10 s, against 1,884 and 6 s.

## The measurement

48 two-core machines, in groups of 24, 15 and 9 by `benchmarks/link_ranking.py`. Rates are activations/s: P10, median, P90.

| Probe | Samples | Inside a group | Between groups |
|---|---|---|---|
| The prober, 24 pairs at once | 2,256 | 2,916; 3,866; 4,744 | 1,158; 1,452; 2,237 |
| The prober, 4 pairs at once | 120 | 2,668; 3,758; 4,482 | 1,104; 1,478; 2,288 |
| The prober, every host sends and receives | 959 | 2,635; 3,698; 4,658 | 1,126; 1,431; 2,160 |
| A continuous train of 150 ms | 1,440 | 2,250; 3,139; 3,697 | 1,032; 1,294; 1,996 |
| The ranking's TCP transfers | 1,440 | 1,402; 2,316; 3,026 | 886; 1,204; 1,639 |

The old threshold, P90 / 2.2, was about 2,000, and about 15% of the probes between groups exceeded it. One such probe put a host
in the wrong group. Later hosts that probed this member were excluded from their own group, and founded another.

Three guesses were wrong. Fewer concurrent probes change nothing. Longer trains separate the groups no better, so the prober is
unchanged. Slow senders exist, but were 4 of 48 here (medians of 2,031 to 2,687, while no receiver's was under 3,173), and the
old classifier fails on these rates without any.

## The design

A probe is a vote between -1 and 1, on a scale that k-medians fits to the probes. Clusters, at first single hosts, are probed
until the sum of their votes merges or separates them. So a wrong probe is outvoted, and two parts of one group merge later.
Fresh probes still confirm each new division, now with a sequential test: about 15 probes, where there were 32.

Each option was run offline on 96 hosts (47, 31, 18), 32 to 128 seeds, with rates drawn from the samples. "Slow senders" caps
a fifth of the hosts at the rate of a crossing link. A round is one batch of probes, about 0.2 s.

| Option | Result |
|---|---|
| Reverse the direction after each slow probe | With slow senders: 54 rounds, and 4.7 ungrouped hosts. |
| The host that has sent faster is the sender. Kept. | 38 rounds, and 1.0 ungrouped. |
| A merged cluster inherits its members' votes | 10 rounds fewer, but one true group with slow senders was split in 15% of the seeds: a host joins the second part because its probe to the first was slow. Dropping those votes gave 0%. |
| Always require two fast probes | 5.2 probes a host for 6 clean groups, and 2.8 for one, over the tests' limits of 5 and 2.5. One probe now suffices when slow rates are rare or far from the threshold: 4.7 and 1.5. |
| Refit the scale only when the number of probes has doubled, and probe any idle cluster instead of awaiting the best | Together: up to 27 wrong hosts of 96 in 6 groups, and 5.04 probes a host for clean ones. Neither was kept. |
| `MIN_RATE_RATIO` of 2.2, not 2 | Merged all groups in 3 to 9% of the seeds on the TCP rates, whose ratio is 1.9. |
| The probe limit binds only the host that asks | Up to 418 rounds when hosts' speeds vary widely. Binding both ends gave 121. |

## Results

| Setting | Result |
|---|---|
| 72 rented machines, groups of 39 and 33, two starts | Confirmed 10.2 and 12.3 s after the processes started, with 287 and 354 probes. No host in a wrong group. 1 and 2 hosts were ungrouped: their probes inside the group were mostly under 2,500. |
| Offline, each recorded pair's own rates, 48 hosts, 128 seeds | 22 rounds, no rejection, and 0.14 wrong hosts a survey (at most 4). |
| Offline, 96 hosts, 128 seeds | 26 rounds, 4 probes a host, no rejection, and 0.01 wrong hosts. With slow senders: 39 rounds, 2% rejected, 0.01 wrong. |
| Offline, 480 hosts (203, 179, 98), 16 seeds | 45 rounds, 3.5 probes a host, 0.06 wrong hosts. With slow senders, 1 seed was rejected. |
| Simulator, the measured rates, seeds 0 to 2 | All 9 cases pass. The old survey fails all 9. |
| The same with 3 groups, seeds 3 to 22 | 19 of 20 pass, and 14 of 20 with slow senders. 4 had no result within 15 s, and 3 had too few local pipelines. |
| Simulator, 480 hosts in 4 groups | 1,428 probes, and all 60 pipelines are local after 11.8 s. |

Tokens/s and first tokens were not measured again, and neither were 480 real machines.

**Known errors.** About 1 seed in 128 merged whole groups, with 6 groups of 16 or with the ranking's TCP rates. With one group
whose hosts' speeds and probes each vary log-normally by a factor of 1.65, 1% of the seeds confirmed a false division. The
confirmation of 32 probes had let 9% pass.

## A test that required an error

`test_rates_that_vary_at_random_move_nothing` asserted a `link_groups_rejected` event, so it required a wrong classification.
On that noise the survey now finds one group, in 24 of 24 seeds, and the test asserts this instead. Its workload and its
assertion that nothing moves are unchanged. `test_groups_that_fresh_probes_contradict_move_nothing` covers the rejection.

## 480 machines without groups

On 480 rented machines whose hosts lost 1 to 55% of their CPU time to other tenants, the survey ended after 120 s, with a
rejection. Meanwhile the leader used 0.82 cores against its peers' 0.62, and accepted a prompt in 0.52 s against 0.12 s.

A slow host merges with nobody, so it goes on to other single hosts. All of them chose the same eight, and waited for those:
the last 200 rounds had about ten probes each. Offline, with 64 probes at once:

| Skip a busy single host without votes | 480 hosts whose rates vary log-normally, 6 runs: rounds | 3 groups with slow senders, 2 runs: probes | Errors in 900 surveys of 96 hosts |
|---|---|---|---|
| Never | 317 to 435 | 2,500; 2,400 | 0 |
| Always | 107 to 176 | 3,200; 3,600 | 3 |
| Once a host is separated from every large cluster. Kept. | 109 to 197 | 2,500; 2,400 | 0 |

Waiting for the same few hosts is what lets clusters grow at the start. Each round still counts all probes again, which takes up
to 40 ms of the leader's event loop.

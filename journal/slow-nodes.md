# Finding slow nodes

**Problem.** In 0.3.0, a stage that was 20 times slower kept its name beside an idle spare, and `status` said healthy.
A stage that was stopped for 0.4 s in every 0.5 s cost 80% of the rate. Real rings had links of 450 activations/s
against a median of 1,900.

**Design.** One rule, 3 times the peers' median in 5 consecutive samples, applies to a member's time for a token and to
a link's time for an activation. The node advertises the verdict. So `status` needs no planner, a new planner inherits
it, and the replacement is the ordinary handover.

| Option | Why not |
|---|---|
| The fitted pass time alone | It clamps each sample, so a stutter hardly shows. |
| The unclamped mean alone | A process that stops while idle lengthens no pass. With one stream, that is 7 stops of 8. A 100 ms timer's lateness sees them all. |
| Gaps between heartbeats | Every later stage sees the same gap, and a link cannot be told from its receiver. |
| A moving average | One pause of 1 s stays above the threshold for over 5 s. Separate windows of 1 s forget it at once. |
| Samples only while a stage has traffic | Streams leave a slow pipeline before 5 samples exist. An idle stage reports its fit. |
| The ejected node as a peer of its replacement | It would end the swaps of a heavy last stage, but hide a second fault at that index. The ejection time doubles instead. |

These were rejected by reasoning, and only the chosen design was built.

**Results.** One pipeline of 8 real processes and a spare, 4 streams, load average 25 on 32 cores, one run each: the spare
served 6.5 s after the first request to a stage that was 20 times slower, and 8.0 s after a stutter began. In the
simulator, the rate returns to over 90% in all nine combinations of fault and stage index.

**Not replaced.** Blocked links pass no traffic to compare, so they still need probes. Sites without `--site` must be
told apart before any traffic, so the planner still pings; the comparison reuses those round trips.

**False verdicts.** There were none in two fault-free runs of 40 s on a busy shared host: 36 free stages under `chat`, and
92 on 3 cores under 300 `decode` streams. The second had no planner move and no death either. Its mean passes ranged
from 11 ms to 2 s, and its median wait was 3 to 7 ms, against at most 0.3 ms in the first. A limit on that wait that was
relative to the pass time therefore never applied, because saturation lengthens both. It is now 1 ms.

## A stutter was learned too slowly

With other chunk sizes, `test_streams_leave_a_degraded_stage_within_5_s_and_wait_at_most_1500_ms[stutter-0]` took 5.9 s. A sample of the ring
time counts as at most four times the average, so the estimate needed 3.5 s to climb from 1 to 117 ms. The emptied pipeline looked fastest
meanwhile, and got four new requests. Pauses in two consecutive windows now raise the estimate at once. Six seeds then had no slow stream, where
one of four had. Streams that are already there stay while their mean token time is under twice that of the other pipelines.

A slow stage can also make the load slow the cluster, which is a second, true warning. So the test that each entry node names the stage once
now counts the problems that say "slow node", instead of all that say "slow".

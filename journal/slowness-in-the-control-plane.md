# Slowness must not create work in placement and membership

**Problem.** With 480 unpinned stage processes on one host, 0.3.0 opened 390,000 sockets, regrouped pipelines and
declared 9 live nodes dead, with no fault. We listed every place in these packages where a late answer starts something.

| Trigger in 0.3.0 | Now | Gain by itself, in the simulator |
|---|---|---|
| A round trip included the waits for a CPU at both ends, and one sample chose a link's connection count. | The kernel's receive timestamp gives each wait, and the ack carries the responder's. The distance is the minimum of 3 samples. | Two starved nodes measure under 10 ms in every one of 20 tries. One ping delayed by 100 ms no longer counts. |
| One long ping made a node distant until the next, and `_classify_pipeline` read that as a second link group. | Link groups are compared without distance. | No regrouping; tested on the pure plan. |
| Long pings raised the planner's ping rate 20 times, and started a round of pings to all nodes. | 100 pings a second at most, in rotation. Four timers' constants are gone. | Not measured. It costs detection time: 8 s up to 100 nodes, and 38 s at 480, against 10 to 20 s. |
| A low traffic rate started probes, and then a new survey. Slow probes lowered the threshold, which restarted it too. | Traffic reports are deleted. The threshold is final once groups are confirmed. | No probe under load. Links that regroup later are left to [the comparison with peers](slow-nodes.md). |
| Each digest mismatch after the first opened a TLS connection. Stall reports and refutations keep digests apart. | One exchange in 10 s, after a burst of 2. Bulk joins and deaths lift the limit. | 24 nodes with 10 updates a second for 40 s: from 21 exchanges a node to at most 6. |
| Two suspects made every node probe 8 members, each with relays and a TCP port check. | Only unreachable suspects count. | Not measured. The mass-loss tests pass unchanged. |
| Every unready pipeline had 14 links probed each second, on new connections. | A tenth of the pipelines at a time, with a doubling wait. | Not measured. |
| A ring with no heartbeat for 5 s was rewired. | 12 s if a member reports stalls. | Not measured. |

**Wrong guesses.**

- Waiting for three samples delayed a distant replacement from under 4.8 s to 5.7 s. Sending the pings 30 ms apart
  instead of in sequence gained only 0.07 s. The cause was that 0.3.0 happened to have one sample from a periodic probe
  when it sized the first window. A stage now measures its successor as soon as the name resolves.
- Backing off state exchanges at 2, 4, 8 and 16 consecutive mismatches left 10 a node, because one chance match resets
  the count. A budget in time does not depend on luck.
- Freezing the link threshold after the first 256 probes mixed the groups of 480 hosts in 6 groups: only a tenth of those
  probes are fast, so the 90th percentile was a slow link. It now freezes at confirmation.
- Starving 48 simulated members, with stalls of up to 4 s, caused no suspicion and 8 exchanges a node in a minute even
  in 0.3.0. The simulator has no CPU cost, so it shows triggers and never the feedback.

# Grouping by link rate

The classifier described here was replaced: see [link-votes.md](link-votes.md).

**Problem.** Rented machines fall into groups, with 2,500 to 3,800 activations/s inside one and about 900 between.
Pipelines formed at random made 309 tokens/s, and grouped ones 461. All pairs of 480 hosts are 115,000 probes.

**Options.** Only the last was built.

- Connected components of the fast edges. One wrong edge merges two groups, and a dead node splits one.
- Real traffic alone. It shows only the links in use, and a busy CPU looks like a slow link.
- A label for each host, from probes to one member of each group. "Fast" is relative to the 90th percentile of recent
  probes. The first probes may all cross groups, so the classification restarts when the threshold has moved past an
  earlier result. Real traffic only triggers a check.

**Results.** One run each.

| Setting | Probes | Groups found | Time |
|---|---|---|---|
| Simulator, 480 hosts in 4 groups | 1,357 | 4 of 120 | All 60 pipelines are local 23 s after the first start |
| Network namespaces, 24 hosts in 3 groups, HTB at 200 and 59 MB/s | 82 | 3 of 8 | 3.8 s after the first pipelines, all 6 local |
| The same, 32 hosts in 2 groups | 58 | 2 of 16 | 2.2 s, all 4 local |
| The same, 24 hosts, no shaping | 23 | 1 | 0.8 s, no move |

These runs had no requests. The namespace runs predate the confirmation of new groups, with which the first of them took
8.2 s and again made all 6 pipelines local. They had a load average of 50 or more on 32 cores. Their median estimates were 15 to 25% above
the configured rates, and the highest was twice its rate.

**Wrong guesses.**

| Guess | What happened | Fix |
|---|---|---|
| A short train that is fast, with its round trip included, proves a fast link. | The simulator agreed. On real TCP, 128 KiB passed within the token bucket's burst: groups merged, and 1 of 6 pipelines was local. | Only trains of 10 ms or 64 frames count, and a train is no faster than its second half. |
| Two slow probes to different members rule out noise. | Under `chat` load on one machine with starved CPUs, 24 equal hosts formed 5 groups, and 10 nodes moved for nothing. | A new group counts only if 14 of 16 fresh probes agree. With 24 stages on 3 cores, one classification was rejected and nothing moved. |
| A probe frame of 64 KiB suits every model. | On a link scaled to 64-byte activations it blocked the pipeline for 15 s, which caused the next probe. | A frame has the size of one activation. |
| A backup planner can take the leader's groups at any time. | They started a plan before its view was complete, in 6 of 40 seeds. | It plans nothing before its first sync. |

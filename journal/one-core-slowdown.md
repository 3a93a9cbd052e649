# Partly fixed: a run of 64 stages on one core slowed down sixfold

**Found by.** `test_8_pipelines_on_one_core_accept_only_prompts_that_start_in_time`, once in 13 runs.

**Symptom.** The cluster made 10 tokens/s instead of about 60, and a first token took 59 s. It ran at full speed for 15 s. From
then on, all pipelines nearly stopped together about every 40 s. All streams completed with the right text.

**Cause.** A feedback loop, which a loss of CPU time starts. Each node publishes its longest stall of the last 30 s, and each
change costs 8 datagrams for each member. Nodes on one core stall together, so their stalls expired together. The gossip about
that, and the table exchanges that followed, stalled them again, which scheduled the next burst.

One busy process that takes half of the core reproduces the run: a burst of about 100 updates every 35 s, with 10 times the usual
datagrams and a tenth of the tokens. Each time such processes ended, the cluster recovered within 15 s, so the loop does not
sustain itself on a whole core. What took CPU time from the failed run is unknown. Its start was as fast as usual, which argues
against a leaked process. Under load, the same virtual machine has lost up to a fifth of that core to its host.

**Fix.** While most members, and at least 8, have published a stall, each keeps its own until no timer has been 50 ms late for 30 s,
or for at most 5 minutes. Two pairs of simultaneous runs, with half of the core from 15 s on:

| | Bursts | Tokens/s | Longest first token (s) |
|---|---|---|---|
| Before | 7; 8 | 5.3; 4.3 | 82; 147 |
| Now | 1; 1 | 6.8; 6.4 | 66; 93 |

Spreading the expiries over time was rejected: updates then share no datagrams, so they cost more in total.

**What remains.** The first burst, of about 15 s, carries the stalls that prevent false deaths. And the 67 idle processes alone
take 35 to 45% of the core, so half of it cannot serve the prompts that a whole one admitted. The test's limits on time and
admission therefore remain an expected failure. An incomplete or wrong stream fails it. It now prints `node_cpu_share`, which
shows whether a slow run had its core.

**Tests.** tests/membership/test_shared_starvation.py.

**Cost.** After most nodes have stalled, one that stays busy counts as starved for up to 5 minutes instead of 30 s. Meanwhile its
freeze takes up to 20 s of suspicion to declare, and its links are not reported as blocked.

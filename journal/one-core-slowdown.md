# Open: a run of 64 stages on one core slowed down sixfold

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

**Attempt.** While most members, and at least 8, had published a stall, each kept its own until no timer had been 50 ms late for 30 s,
or for at most 5 minutes. Two pairs of simultaneous runs, with half of the core from 15 s on:

| | Bursts | Tokens/s | Longest first token (s) |
|---|---|---|---|
| Without it | 7; 8 | 5.3; 4.3 | 82; 147 |
| With it | 1; 1 | 6.8; 6.4 | 66; 93 |

It was undone. A published stall also suspends the repair of blocked links, and an independent tester (a model) showed that a
prompt then failed beside three spares, on nodes whose timers were at most 80 ms late. Spreading the expiries over time was
rejected too: updates then share no datagrams, so they cost more in total.

**Left to try.** Stalls could expire on each observer with no message, which changes the protocol. That would not make the
test pass on half a core: the first burst remains, and the 67 idle processes alone take 35 to 45% of the core.

**Tests.** `test_shared_stall_causes_no_second_burst_of_updates` is expected to fail, as are the one-core test's limits on time
and admission. An incomplete or wrong stream fails the latter. Its `node_cpu_share` shows whether a slow run had its core.

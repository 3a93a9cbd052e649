# The link survey passed only on chosen seeds

**Found by.** The project's own records.

**Symptom.** The test with slow senders ran seeds 0 to 2, and 6 of 20 others failed. In a model of the survey alone, 35
of 100 seeds were late, were rejected or misplaced hosts.

**Cause.** A host was probed against a random member of a cluster, often another slow sender. The confirmation let slow
senders send, and ran one probe at a time.

**Fix.** Members that have sent fast are probed first, the confirmation uses the faster sender, and it runs six probes
at once. The saved time pays for a stricter merge (1.75 votes, from 1.25) and 32 probes for a host (from 24). Those two
constants were chosen on seeds 0 to 99 of that model. In the new test, 499 of 500 seeds pass. Fewer probes for a host,
and an earlier separation, were both worse.

**Tests.** tests/placement/test_link_survey.py runs 100 seeds, and the failing seed as an expected failure. The earlier
test is unchanged.

**Cost.** More probes on noisy links.

## A host was placed against its own votes

On 2,000 further seeds, 17 surveys misplaced a host, so one in 500 had been too low. Two fast probes across groups merged
a host, and its slow probes to that group's other members were ignored.

Each new host's votes are now summed for each final group, over the probes whose sender has sent fast. If the sum for its
group is negative and not its best, it moves or stays ungrouped. That takes no probe. Ungrouping on any negative sum left
a small group without its second pipeline in 2 of 1,000 seeds.

| Seeds | Misplaced a host: before; now | Failed in any way: before; now |
|---|---|---|
| 0 to 999, on which the rule was chosen | 2; 0 | 2; 0 |
| 1,000 to 2,999 | 17; 7 | 22; 14 |

The rest stays open, with seed 1882 as an expected failure. The measured rates inside and between groups overlap, so
more probes can lower the error rate, and no bounded number removes it. The whole-cluster test with slow senders now
runs seeds 0 to 22.

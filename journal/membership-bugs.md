# Bugs in membership, wiring and placement

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## A ready pipeline that could open no sequence

**Found by.** An independent tester (a model).

**Symptom.** With TCP, or only large packets, dropped between stage 0 and a stage other than its successor, a prompt got
no token and no error for 14 minutes. `status` said healthy, and spares stayed idle.

**Cause.** Stage 0 opens sequences over a direct link to each member, but readiness covered only the ring. Each epoch
was ready for 6 s, until the connection timed out, and readiness cleared the record of failures.

**Fix.** Stage 0 sends each member its own `Commit`, padded beyond a jumbo frame, and a member counts towards readiness
only after it has arrived. `Prepared` and the planner's probes have the same padding, since an activation may be smaller
than a packet. On real processes the prompt now completes after 17 to 19 s.

**Tests.** `test_pipeline_is_not_ready_while_a_link_of_its_first_stage_drops_large_packets`.

**Cost.** 18 KiB for each member in each epoch. A path that starts to drop large packets later is noticed only when a
message times out on it.

## A blocked link was repaired without ever being named

**Found by.** The project's own records.

**Symptom.** `test_blocked_link_is_reported_and_its_member_replaced` failed on 8 of 60 seeds. For the whole outage of
10 s, the status said that probes had not identified the stage.

**Cause.** Stage 0 names a link after two failed epochs, of 5 s each. The planner's own two probes also end about 10 s
after the fault, so its repair and the report raced.

**Fix.** After one failed epoch, a step of the next handshake counts as the second failure once it has taken 60% of its
timeout. Both ends must still answer probes after each failure, and the report is withdrawn if the step completes. The
epoch keeps its whole timeout. All of 100 seeds pass.

**Tests.** `test_blocked_link_is_reported_before_the_planner_repairs_it`.

**Cost.** One more probe of each member for each failed handshake.

## Neither survivors nor backup planners repaired a blocked link

**Found by.** An independent tester (a model).

**Symptom.** A cluster with 7 live nodes for 4 stages served nothing. So did one with 3 spares, whose leading planner
was behind the same TCP block as a stage.

**Cause.** Only nodes without a name could replace the end of a blocked link. Backups filled only vacancies, and the
leader kept its rank because it answered pings.

**Fix.** Members of broken pipelines count as spares. Backups test links and make substitutions after their delay. A
planner that has reached no pipeline for 5 s advertises that and ranks last, so that another one also ejects slow nodes
and regroups. Backups do not do those two themselves, because they measure no distances, and would undo the leader's
choices.

**Tests.** In tests/placement/test_blocked_paths.py, and `test_backup_planner_substitutes_if_the_leader_cannot`.

**Cost.** Backups also probe a pipeline that stays unready, and every planner computes one more plan in each second in
which its view changed.

## A killed stage was logged as a blocked link

**Found by.** An independent tester (a model).

**Symptom.** In 2 of 4 loaded runs, `link_blocked` named a stage 3 s after its SIGKILL.

**Cause.** The planner took a member that nobody suspected yet for alive.

**Fix.** Each end of a failed link must answer a membership probe after the failure.

**Tests.** `test_dead_stage_that_nobody_suspects_yet_is_no_blocked_link`.

**Cost.** One round trip before each repair.

## A replacement behind a long link

In `python benchmarks/fault_gap.py distant-replacement`, the only pipeline gets a replacement 300 ms away. Every stream
must resume within 15 s of its start, and the last took 15.8 s.

### Where the time went

Seconds after the replacement's start, from traces of every dial and message. Seed 3, one run each, on 6 shared cores.
Each column adds one change.

| Step | e3f2e27 | Source pushes blocks | Early connections | 2 MiB receive window |
|---|---|---|---|---|
| Name claimed | 1.6 | 1.5 | | 1.6 |
| Attempts open | 3.9 | 3.9 | | 3.3 |
| First fetch complete | 6.1 | 5.7 | | 3.9 |
| Last fetch of a stream with tokens | 10.3 | 7.5 | | 4.2 |
| Streams with tokens resume | 8.2 to 11.0 | 7.8 to 9.6 | 6.4 to 8.9 | 4.2 to 4.8 |
| Prompts still in prefill at the kill | none | 13.3, 18.1 | none | 6.9, 7.6 |

- A fetch was a call on a bulk lane. The request and the reply each waited for a new connection, and a 1 MiB reply used
  one connection in slow start. Now the request uses the control lane, and the source stripes 128 KiB messages with the
  sender that copies use.
- `Prepare`, `Prepared` and the fetch each dialed on demand, at 0.6 s each. Stages now dial when a name resolves.
- The guess that the congestion window limits new connections was wrong. With this network's 60,000-byte packets, the
  64 KiB initial receive window does. `SO_RCVBUF` would turn automatic tuning off, so the listener raises
  `SO_RCVLOWAT` briefly instead. With 1,500-byte packets the gain should be smaller; that was not measured.

### Result

Seconds until the first and the last stream resumed. Both versions ran at once on the same 6 cores, 14 s apart. Every
promise held.

| Seed (stage index) | e3f2e27 | 69023be with the change of afdd377 |
|---|---|---|
| 3 (3) | 8.2 to 10.4 | 4.2 to 4.9 |
| 8 (0) | 7.2 to 12.8 | 4.4 to 4.9 |
| 15 (7) | 6.6 to 17.5 | 4.3 to 5.5 |

A prompt that was in prefill still sends 64 KiB for each remaining position over the link, so a long one takes longer.

## DNS timeouts delayed a replacement, and an expired result killed one

**Found by.** An independent tester (a model).

**Symptom.** With 16 lost names timing out, a replacement was ready after 69 to 81 s. A replacement that kept its
predecessor's name at a new IP address was declared dead repeatedly.

**Cause.** All lookups shared a pool of four threads. A message went to an expired address, and the answer of another
node there counted as proof of a death.

**Fix.** Each lookup has its own daemon thread, and the replacement is ready after 1 s. For a DNS name, only a process
that advertises that name proves a death, over UDP or TCP. A datagram that went to an expired address is sent again if
the refresh adds another. A backoff for failed names was not added, because it would delay a replacement that reuses
one.

**Tests.** tests/transport/test_dns.py, and `test_expired_dns_result_that_leads_to_another_node_proves_no_death`.

**Cost.** A thread for each lookup in progress. If a node's successor at the same IP address has another name, the death
takes the usual timeout.

## Flapping spares suspended every planner

**Found by.** An independent tester (a model).

**Symptom.** While 16 idle nodes flapped, a vacancy stayed open for over 65 s beside 8 healthy spares.

**Cause.** Every revival suspended all planners for 2 s more, without a limit. Three other waits had no limit either:
deaths deferred changes of stage index, any move or preload deferred substitutions, and a backup's delay restarted
whenever its plan chose another spare.

**Fix.** A quiet period lasts at most 6 s, and a review runs before the next begins. Only a revived holder prolongs one.
Other moves defer a substitution by at most 10 s, preloads defer nothing, and a backup's delay follows the vacant names.

**Tests.** `test_vacancy_is_filled_while_idle_nodes_flap` and `test_quiet_period_ends_although_events_continue`.

**Cost.** If revivals after a partition take over 6 s, a spare may replace a holder that was about to return.

## The link survey passed only on chosen seeds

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

### A host was placed against its own votes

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

## A planner that restarted during a partition took the other side's numbers

**Found by.** An independent tester (a model).

**Symptom.** One side formed pipelines 0, 4, 8, 12 and 16. The other, whose entry nodes had been restarted one at a time,
formed 1, 2, 3 and 4.

**Cause.** A planner's sequence of numbers follows from its rank among the entry nodes. It counted only those that it had
seen alive, so a restarted one saw no partition.

**Fix.** The dead entry nodes that it learns of from its peers count too.

It stays open when the sides know different entry nodes: one joins at a new address during the partition, or the records
of the dead have expired. Sides that cannot communicate need sequences that were assigned before the partition. A new
node has none, and cannot take over a dead node's, since that one may only be cut off. Numbers derived from node ids
would avoid that, but would give pipelines numbers of many digits after each ordinary replacement of an entry node.

**Tests.** `test_planner_that_starts_during_a_partition_chooses_no_number_of_the_other_side`. Its cases with new addresses
are expected to fail.

**Cost.** A restart no longer ends the [gaps in new numbers](membership-bugs.md#two-chains-ran-under-one-pipeline-number) that follow an entry node's death.

## Placement preferences left pipelines unformed

**Found by.** An independent tester (a model).

**Symptom.** No pipeline formed although enough nodes were idle: if one was at another site, had crashed twice, or stood
behind five local spares that accepted no connection.

**Cause.** Substitutions required the same latency group and a reliable node. Assembly used every node of a site,
reliable or not, before another site's. An unresponsive spare was withheld for only as long as the next one took to
fail. The replacement of a slow stage had the first two conditions too.

**Fix.** Substitutions try near and reliable nodes first, and then any. Reliable spares of all sites precede unreliable
ones. The hold-down doubles up to 24 s. If the port of a node that ignored a suggestion is silent, the ports of all
spares are checked at once, so that the delay does not grow with their number. Any spare whose measured distance costs
less than a stage's slowness may replace it.

**Tests.** tests/placement/test_preferences.py, and
`test_spare_at_another_site_replaces_a_slow_stage_only_if_its_distance_costs_less`. The property test of the number of
pipelines no longer removes sites from its input.

**Cost.** A local pipeline may become one that spans sites, if that completes another.

## Regrouping exceeded `pipeline_count`

**Found by.** The project's own records.

**Symptom.** With `pipeline_count = 1`, a pipeline across two sites and spares at a third, two pipelines stayed ready.

**Cause.** The new pipeline took a new number, the old members kept their names, and the cost function rewarded the
extra pipeline.

**Fix.** The new members take the names of the pipeline that they replace, so it serves until they have loaded. Members
that no pipeline takes are released.

**Tests.** `test_regrouping_at_another_site_reuses_the_number_of_the_pipeline_that_it_replaces`. The property test now
bounds the count after each step.

**Cost.** None known.

## A stage that woke from a pause logged the wrong reason for a rejection

- **Found by:** The project's CI, in one of two runs.
- **Symptom:** A replaced last stage rejected 174 activations of its old epoch, four of them as `unknown_attempt` instead of
  `stale_epoch`. It processed none.
- **Cause:** Stage 0 closes every sequence when it ends an epoch. The stage read those messages first, then activations
  from another connection, and only then the news of its replacement. So their epoch matched, and their sequences were gone.
- **Fix:** A stage without a lease cannot know that its epoch is current, so all of its rejections of segments have the
  reason `stale_epoch`.
- **Checked:** The reason hid no processing. An activation of a sequence that is still open is only queued:
  `Worker._take_pass` checks the lease before each pass, and `Fence.admit_output` before any output or KV block leaves it.
- **Test:** `tests/pipeline/test_lapsed_lease.py` forces that order, and asserts that no pass runs.
  `test_stage_that_wakes_after_its_replacement_was_wired_processes_nothing` uses real processes.
- **Cost:** None.

## A removed cluster key kept its connections

**Found by.** The project's own records.

**Symptom.** A stage that had only the removed key served prompts for as long as it was observed.

**Cause.** Keys were checked only in the TLS handshake.

**Fix.** Each end proves every key that it holds, with an HMAC over the TLS channel binding and its side: in its hello,
and again after each reload. A reload closes the connections whose peer has proved none of the remaining keys. Proving
all keys, and not only the first, gives the proofs a whole step of the rotation to arrive.

**Tests.** tests/transport/test_key_rotation.py.

**Cost.** The hello grows by 128 bytes, which changes the protocol. Replacing a key in one step now closes connections.

## Stage nodes were orphaned after their seeds had been replaced

**Found by.** An independent tester (a model).

**Symptom.** After the entry nodes had been replaced one at a time, a restart of the new ones left them without any
stage node, for ever.

**Cause.** A new process at a dead peer's address was joined only if that address was a configured seed.

**Fix.** Nodes remember the addresses of the last 32 entry nodes, including those that left cleanly. They ping them as
seeds while no configured seed, or no entry node, is alive. The address of a stage node still joins nothing when it is
reused.

**Tests.** `test_stage_nodes_rejoin_restarted_entry_nodes_that_are_not_their_seeds`.

**Cost.** A second cluster with the same key can be joined at a former entry node's address, as at a seed's. Nothing
but the key tells that cluster's first entry node from a replacement with an empty disk.

## Joins through a shared seed name, or beside a seed without TCP

**Found by.** An independent tester (a model).

**Symptom.** With one DNS name for two entry nodes, the cluster stayed split. With TCP blocked to the nearest seed,
joins took 20 to 45 s.

**Cause.** Only the first ack of a ping counted, which was the node's own or the nearest seed's, and the exchange then
dialed any address of the name. A near seed took every turn for an exchange. Pings also went only to a name's first four
addresses, and a node's own ack confirmed its view for the whole name.

**Fix.** Every ack to a seed counts, and the exchange dials its sender's advertised address. The four addresses are
random. A node's own ack confirms a name only if no other node has answered to it. Each peer has one exchange at a time,
and a retry after a failure delays no other.

**Tests.** tests/membership/test_discovery.py.

**Cost.** In a node's first 0.5 s, a lookup of an unknown request may wait that long if a seed name leads to the node
itself.

## A slow stage was never replaced, and a recovered one never used

- **Found by:** An independent tester (a model).
- **Symptom:** With a stage 20 times slower, the spare was idle after 140 s and `status` said healthy. A pipeline that
  had been slow for 20 s got no request 300 s later.
- **Cause:** Nothing compared a stage's speed with that of its peers. Only traffic corrected a pipeline's estimate, and
  a slow estimate attracted none.
- **Fix:** A node that stays 3 times slower than its peers is [named and replaced](slow-nodes.md). Estimates that no
  traffic confirms expire, and idle links are probed again. The case [without a spare](scheduler-bugs.md#first-tokens-miss-30-s-if-the-only-pipeline-slows-down-open) is
  open.
- **Test:** `test_spare_replaces_the_slow_stage_of_the_only_pipeline`,
  `test_slow_stage_without_a_spare_is_named_on_every_entry_node`,
  `test_pipeline_receives_requests_again_after_its_stage_was_slow_for_20_s`

## Two chains ran under one pipeline number

**Found by.** The project's own records.

**Symptom.** Both sides of a partition completed one pipeline from their spares. The lower epoch kept processing after
the higher had started. No activation crossed, and the text was right.

**Cause.** Any survivor kept its pipeline's number, and both sides chose the lowest unused number for a new pipeline.

**Fix.** For unpinned nodes: while an entry node is dead or silent, only the side with most of a pipeline's members
fills it, and stage 0 breaks a tie. The others regroup under a new number, and each planner draws those from its own
sequence. The sequences differ if the entry nodes knew each other before the partition. It stays open for pinned nodes.
A pinned node may serve under one number only, and no node can tell a partition from the loss of the other machines. A
side must therefore either complete the pipeline under that number, or stay down after an ordinary loss of half of its
members, which breaks the promise to resume. A quorum of entry nodes does not decide it either: two of four must serve
after the loss of the other two, and a pinned replacement claims its name with no planner at all.

**Tests.** `test_sides_of_a_partition_share_no_pipeline_number`. Its pinned cases are expected to fail.

**Cost.** For up to 20 minutes after an entry node has died, a pipeline that loses most members changes its number, and
new numbers have gaps.

## A first stage that no entry node could reach

**Found by.** An independent tester (a model).

**Symptom.** Prompts ended with `stage_unavailable` beside two spares. If only the connections of entry nodes were
blocked, the pipeline even stayed ready.

**Cause.** Statuses arrive on a connection that stage 0 opens, so they prove nothing about the other direction. The
planner probed only links between members.

**Fix.** After a lost message, an entry node uses a pipeline only once a padded echo has passed to stage 0 and back, and
`status` names that link. The planner replaces a first stage that no entry node's probe reaches, if it answers pings and
the planner reaches another stage node.

**Tests.** `test_first_stage_that_no_entry_node_reaches_is_replaced` and
`test_first_stage_that_one_entry_node_reaches_stays_and_the_others_name_the_link`. The second showed that a first
timeout of 60 s for the echo was wrong: a lost reply kept a healed link unused.

**Cost.** One round trip after each lost connection, and 18 KiB for each pair of entry node and first stage.

## An entry node never saw a working pipeline as ready again

- **Found by:** An independent tester (a model).
- **Symptom:** After its monotonic clock stepped by 700 s, an entry node reported "its stages are being wired" for a
  pipeline that worked. On real processes, that followed 2 of 6 steps, and now none of 12.
- **Cause:** Membership drops so old a view. If the dispatcher then ran `_renew_attempts` before its tick, it deleted the
  pipeline's wiring. The connection was intact, so stage 0 did not announce the wiring again.
- **Fix:** A view is deleted only after 60 s of running time without a status or a member record. Stage 0 also announces its
  wiring again to an entry node that it had forgotten.
- **Test:** `tests/pipeline/test_view_retention.py`
- **Cost:** None.

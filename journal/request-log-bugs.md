# Bugs in the request log

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.
Notes on holders, rosters and lookups concern the [replication](request-log-replication.md) that [groups](request-log-groups.md) replaced.

## A retry got 200 for a request with one copy

- **Found by:** Simulator seed 1000059.
- **Symptom:** A write reached one of three members, and got 503. A drain then left that member alone, and the retry got 200.
- **Cause:** The third member was dead, so the view change could not rule out that it had the row, and had to keep it.
- **Fix:** A view of one member records whether it inherited a running row that only one voter had. Idempotent retries in
  that group then get 503 until it has a second member, unless this node has seen their acceptance.
- **Test:** `test_retry_at_the_last_member_needs_a_second_copy`
- **Cost:** That includes the retries of the group's other requests. Marking the row would change the format of every row.

## Unfinished requests vanished after a downtime

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** After 1 hour (`store: false`) or 7 days without a saved clock, which a full disk also caused, the id was
  404 with no outcome.
- **Cause:** Each store deleted such rows at its start, because their tombstones might have expired.
- **Fix:** Age deletes no unfinished row. After `retention_s` + 1 hour the row is dormant, and fails with
  `request_expired` unless a lookup finds a newer copy.
- **Test:** `test_unfinished_request_reaches_an_outcome_after_any_downtime`
- **Cost:** An ordinary request fails after a stop of all its holders for 2 hours, where it used to run for up to 7
  days.

## After a long outage, one restored backup made the intact disks erase their answers

- **Found by:** An independent tester (a model).
- **Symptom:** All entry nodes were down for 3 hours, and one was restored from a backup. The 12 answers that were later than
  the backup became 404, although two disks had them.
- **Cause:** A holder that had recorded a request and lacked it counted as having erased it. A backup has the same store id.
- **Fix:** A lookup reply has the times of the store's last long downtime, which for a backup starts when it was made. A disk
  that stopped before the request could expire has not erased it, and a delete would have left a tombstone. Beyond 7 days,
  for `store: false`, and once it has run for `retention_s` again, the disk must have stopped before the outcome.
- **Test:** tests/entry/test_restored_holder.py
- **Cost:** One more field in a lookup reply. The rule compares two nodes' wall clocks from before the downtime, and tolerates
  a difference of `retention_s`, or none in the last three cases. It can only prevent an erasure.
- **Wrong guesses:** Ignoring every denial would let old backups [bring expired answers back](request-log-bugs.md#backups-of-two-of-three-holders-brought-an-expired-answer-back).
  Two downtimes in quick succession first counted as one for every request. A tester (a model) showed that this revived
  requests that were deleted between them, so they now do only where an expiry is the one possible erasure.
  That tester also showed that a backup which started before the other holders, after a shorter downtime, still erased their
  answers. Downtimes of over 60 s are now reported.
- **Still open:** A store reports one downtime. Within `retention_s` of it, a short one is not reported, because that would replace the longer
  one. If the short one was a restore, holders that return over `retention_s` + 1 hour later still erase some answers, which by the wall clock have
  expired (`test_answer_survives_a_backup_that_is_restored_soon_after_another_downtime`). Later, a short one does replace it, with
  the same effect. For a holder that a repair had added, that is a regression: in 0.4.1 it could not deny an answer. [A list of downtimes](request-log-bugs.md#open-a-restored-backup-with-a-second-downtime-erases-answers-on-intact-holders) failed.

## Backups of two of three holders brought an expired answer back

- **Found by:** An independent tester (a model).
- **Symptom:** An answer had expired on all holders. Two were restored from backups 3 hours later, and it was
  `completed` again.
- **Cause:** Only a store in `recorded_on` can deny an answer, since another may never have fetched it. A holder that a
  repair added was not listed there.
- **Fix:** Each store saves how far its peers have acknowledged its feed. After a long downtime, a holder that had
  acknowledged the row counts as having recorded it.
- **Test:** `test_backups_of_the_first_two_holders_do_not_restore_an_expired_answer`
- **Cost:** One more metadata write a second under load.
- **What stays:** Backups from before the third holder had the answer are backups of all its holders, which restore it
  by design.

## An acknowledged cancel became `completed`

- **Found by:** The project's own records.
- **Symptom:** A driver that had not yet learned of a cancel completed the request, and every node then reported that.
- **Cause:** Outcomes merged by rank, and `completed` was the higher.
- **Fix:** See [agreed outcomes](agreed-outcomes.md). It remains open for a partition with two entry nodes on each side.
- **Test:** `test_cancel_stays_although_a_cut_off_driver_completes_the_request`,
  `test_racing_cancels_reads_and_drivers_reach_one_outcome`. Open:
  `test_cancel_stays_although_two_cut_off_stores_complete_the_request`.
- **Cost:** A cancel takes a lookup and two rounds of fsyncs.

## A clock that was ahead at boot erased answers early

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** One such restart erased `store: false` answers everywhere, and a rolling restart erased all answers.
- **Cause:** The wall clock measured the downtime, which counted towards retention.
- **Fix:** A downtime of up to `retention_s` + 1 hour counts as zero, because the peers' tombstones cover it. After a
  longer one, a store deletes its finished rows without tombstones, and reads the feeds again.
- **Later:** Clocks that are further ahead on all holders have [their own fix](request-log-bugs.md#answers-were-erased-if-all-their-holders-booted-with-clocks-hours-ahead).
- **Test:** `test_clock_that_is_ahead_at_boot_erases_nothing`
- **Cost:** A stop of all holders delays erasure by its duration. An idle store fsyncs its clock every second.
- **Wrong guesses:** Older formats have no expiry tombstones, so the run that migrates uses `retention_s` as the limit.
  A tester (a model) found that.

## Answers were erased if all their holders booted with clocks hours ahead

- **Found by:** The project's own records. It was left open in [clock ahead at boot](request-log-bugs.md#a-clock-that-was-ahead-at-boot-erased-answers-early).
- **Symptom:** Finished requests were 404 at once.
- **Cause:** After an apparent downtime of over `retention_s` + 1 hour, each store deleted its finished rows, because
  other stores might have erased them and dropped the tombstones.
- **Fix:** No store can tell that alone, but the holders together can: an erasure would have reached one of them. The rows
  stay for the rest of their retention period, and are neither fetched nor repaired. A lookup uses them if every holder has
  the request, and a background pass then rewrites them as ordinary rows. A row is deleted if a store that had recorded it
  no longer has it. Up to 7 days, a delete would still have its tombstone, so holders that are gone are not required.
- **Test:** tests/entry/test_long_downtimes.py, `test_answer_survives_when_every_holder_boots_with_its_clock_far_ahead`
- **Cost:** After a real stop of the whole cluster, answers stay for the rest of their retention period, and each holder
  looks each of them up once. While a holder is missing, they are 503 instead of 404, and a drain waits. Backups of all
  holders restore their answers at any age.
- **Wrong guesses:** The feeds first listed these rows, and the pass ignored their backlog. With 30,000 rows on saturated
  cores, the nodes were then unhealthy for over 40 s. Now they are healthy after 7 s, and confirm about 180 rows a second.
  A tester (a model) found that a retry, or a holder that had missed the outcome, replaced an unconfirmed one. Both now
  get 503 (`test_outcome_that_waits_for_a_holder_is_not_replaced`).
  A second long downtime made the first count as age, which erased answers. They now add up while an outcome is
  unconfirmed (`test_answer_survives_two_long_downtimes_in_a_row`).
- **Still open:** Beyond 7 days, a holder that is gone may have passed the request to stores that deleted it. Its answer
  is kept but 503 (`test_answer_with_a_replaced_holder_survives`). The run that migrates format 1 or 2 still trusts the
  wall clock, as those releases did. Later fixes cover [one copy](request-log-bugs.md#answers-that-drains-had-left-on-one-store-were-503-after-a-long-downtime) and
  [backups of two holders](request-log-bugs.md#backups-of-two-of-three-holders-brought-an-expired-answer-back).

## Cloned data directories joined unnoticed

- **Found by:** An independent tester (a model).
- **Symptom:** With nodes that started from snapshots of running ones, answered requests got 404.
- **Cause:** Two processes answered under one store id.
- **Fix:** A node calls every live process with its store id, and exits with code 2 if one answers that started earlier.
- **Test:** `test_later_of_two_processes_with_one_store_id_fails`
- **Cost:** None.
- **Wrong guess:** At first the wall clocks decided which had started earlier, so a clone with a slow clock won. Uptimes
  now decide.

## A cut-off entry node served a deleted request

- **Found by:** The project's own records.
- **Symptom:** After `deleted: true`, a node that reached no peer still returned the text.
- **Cause:** A lookup answered from whichever replies it had.
- **Fix:** A lookup that only one store answers, while two others are missing, gives 503. The resume of an unfinished
  request is exempt for 2 s after the node last answered a peer's sync, because a DELETE waits that long for it.
- **Test:** `test_cut_off_node_does_not_serve_a_deleted_request`
- **Cost:** The last of three entry nodes finishes its attached streams, but answers no reads or later resumes until a
  second one runs. It cannot tell two dead peers from two that acknowledged a DELETE.

An independent tester (a model) showed that a sync which had waited during a pause renewed that exemption. After a lapse,
it now returns only once the node has read its peers' feeds:
`test_driver_that_returns_from_a_pause_over_relay_links_resumes_no_deleted_request`.
With one blocked link, a second peer renewed it too. An inconclusive resume now first waits two round trips:
`test_resume_waits_for_a_distant_holder_that_confirmed_a_delete_behind_a_blocked_link`.

## One damaged row kept an answer 503 beside two good copies

- **Found by:** An independent tester (a model).
- **Symptom:** After all three holders booted 3 hours later, the answer stayed 503, and the row was not restored.
- **Cause:** The answer waited for the damaged holder's confirmation, and the restoration waited for the answer.
- **Fix:** A damaged holder counts like a lost one. For 7 days, an acknowledged delete has its tombstone on a second
  store.
- **Test:** `test_damaged_row_is_restored_from_two_dormant_copies`
- **Cost:** If the damaged row was the only tombstone of an expiry, the answer stays for the rest of the other holders'
  retention period.

## A resume streamed a deleted answer if its node's connections were reset

- **Found by:** An independent tester (a model).
- **Symptom:** A firewall rejected TCP to one of three entry nodes. A DELETE got 200 within 0.1 s, and a resume on that node then got all 400 tokens.
- **Cause:** A holder's `ResumeLease` assumes that a delete waits a call timeout for it. A reset fails the call at once.
- **Fix:** A delete waits until the lease of each holder without the tombstone has expired.
- **Test:** `test_delete_outlasts_the_resume_lease_of_a_holder_whose_connections_are_reset`
- **Cost:** A DELETE directly after a holder's crash takes up to about 2.5 s.

## Returning holders discarded an unfinished request

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** Holders that returned in turn after `retention_s` each deleted their copy. So did a drain after a long
  outage, and the last holder after a quick restart.
- **Cause:** A denial by any store that had run for `retention_s` counted as proof of an expiry, and fetches omitted
  such rows.
- **Fix:** No denial deletes a row. [Expiry tombstones](request-log-bugs.md#cancelled-and-expired-requests-ran-again) supply the proof.
- **Test:** `test_unfinished_request_survives_holders_that_return_in_turn`
- **Cost:** That of the tombstones.

## One failed fsync dropped the tombstones of expired requests

- **Found by:** An independent tester (a model).
- **Symptom:** After one EIO, a store with ample space had none of its 10 tombstones.
- **Cause:** An unwritable store counted as full, and a full one dropped every such tombstone older than 60 s at once.
- **Fix:** Only the page count says whether a store is full. It drops the oldest first, and stops when it has room.
- **Test:** `test_failed_write_drops_no_tombstone`, `test_full_store_keeps_its_newest_tombstones`
- **Cost:** Under a disk quota that the filesystem's free space does not show, no tombstone is dropped early.
- **Still open:** A tombstone that full stores have dropped cannot correct a peer that is restored from a recent backup.
  Keeping it [made those stores refuse prompts](request-log-bugs.md#the-tombstones-of-expired-requests-filled-a-small-disk).

## A holder's duplicate record erased an answer after a long downtime

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** Shown in a unit test only: a holder that had accepted the same key, and missed the outcome, denied the answer.
- **Cause:** Any other record with the id counted as a later request.
- **Fix:** An unfinished record that was created before the outcome belongs to the same request.
- **Test:** `test_holder_with_a_duplicate_record_confirms_an_answer_and_a_later_request_denies_it`
- **Cost:** None.

## Cancelled and expired requests ran again

- **Found by:** An independent tester (a model).
- **Symptom:** Holders that returned together, from a pause or a full disk, or with format 1, ran a request that had
  been cancelled and had expired.
- **Cause:** An expiry left no trace, so "ended" and "never copied" looked alike.
- **Fix:** Every expiry leaves a tombstone, for 7 days longer if a holder is not writable then.
- **Test:** `test_cancelled_request_stays_absent_when_holders_return_after_its_expiry`
- **Cost:** About 500 bytes for each expired request, which repairs and drains also copy. Its `Idempotency-Key` with the
  same body stays 404 meanwhile.
- **Wrong guesses:** Downtime first did not age a tombstone, so a returning store could erase a new request that reused
  an expired key. A tester (a model) found that.
  Two testers also found that tombstones of 7 days could keep a disk full, so a full store now drops them early.
  A tester then showed that a tombstone which only one store still had erased a new request with the same key. An
  expiry's tombstone now supersedes no request that was created after it.

## Accepted requests got 404 across a long partition, and during a restore

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** After a partition of `retention_s`, one side denied the other's new requests. Nodes that were restored
  from backups denied the requests of those that had not started yet.
- **Cause:** Silent stores were retired after a timeout. A restored store adopted retirements from the stages' gossip,
  although its disk predated those drains.
- **Fix:** Two or more silent stores stay lost for 7 days, or until they have stopped. Only a store that witnessed a
  drain adopts it from gossip; the others learn it from that store.
- **Still open:** A side that has never heard of two cut-off entry nodes, nor lists their seed, denies their requests.
  It has no evidence that they exist, so the only safe answer would be never to give 404
  (`test_request_of_cut_off_nodes_that_joined_through_another_seed_is_not_denied`).
- **Test:** `test_request_behind_a_partition_that_outlasts_the_retention_period_is_not_denied`,
  `test_stores_from_backups_deny_no_request_of_the_stores_that_have_not_started_yet`
- **Cost:** After two entry machines are replaced at new addresses, unknown ids get 503 for 7 days instead of 1 hour.

## Erasing on a full disk

A full store refused every write, so it kept and served a deleted prompt, and DELETE failed once all stores were full.

- A higher page limit is enough only if the log itself filled the disk. Another program can take the room of the write-ahead
  log, so the store owns a reserve file, and frees it when an erasure gets `SQLITE_FULL`.
- A full store could not pass the first page of a feed, because its cursor also acknowledges fsyncs. `read_cursor` separates
  the two.
- A disk whose fsyncs fail has no room to reserve. Its tombstones stay in memory and hide their rows.

A resume at a distant driver returned tokens after DELETE. A lookup in each resume would slow every failover, so DELETE
waits for all responsive holders instead. A silent one costs it 2 s.

## After two entry machines were lost, a restart of all others blocked their requests

- **Found by:** The simulator, with seed 100565.
- **Symptom:** The requests that the two had held got 503 and did not run for `retention_s + stall_timeout_s`.
- **Cause:** Only running peers remembered that they had been synced when the two fell silent.
- **Fix:** Each store saves that set, once membership has declared its members dead. After a restart it counts if all other
  active stores have synced, and all that are not new, at least two with this one, have saved it too. A store that saw the
  two return has dropped them, and so blocks the others.
- **Test:** tests/entry/test_full_restart.py, `test_seed_with_two_lost_disks_and_a_full_restart_keeps_every_invariant`
- **Cost:** One more field in a store's status. Two cut-off stores that served a request which the other side deleted now
  also serve it after they restart.
- **Still open, one survivor or one simultaneous stop:** The survivor's disk and messages are the same whether the other
  two died with it, or acknowledged a DELETE afterwards and will return. Serving would be wrong in the second case, so only
  a new store at their addresses, which shows that their disks are gone, can end the wait
  (`test_request_on_one_surviving_disk_continues_beside_nodes_at_new_addresses`).
- **Still open, unknown ids:** Two dead machines look like two that are cut off together, and those may accept prompts. Any
  id could be theirs, so it gets 503 for 7 days (`test_unknown_id_is_denied_after_two_stores_were_replaced_at_new_addresses`).
  A refused connection is no proof of an exit, because a firewall also sends it. Prompts with an `Idempotency-Key` are
  accepted without delay meanwhile, as checked on real processes.
- **Still open, resumes:** A tester (a model) found that a resume without `X-Request-Digest` is 503 for the same 7 days, if
  one body can give two prompts or models. The client's tokens could come from those two stores, and nothing else in its
  request tells (`test_prompt_with_a_date_resumes_without_a_digest_after_two_stores_were_replaced`).
- **Still open, restarts in quick succession:** A store that was created after a loss, and restarted before it had saved
  that loss, looks like one that saw the store return. About one seed in 800 shows it, and any change of timing selects
  others: 370 did, and must pass again, while 495 is now expected to fail. Its nodes end up awaiting two lost addresses. Counting replaced stores
  with the saved ones, and saving before a death is declared, did not cure it. It needs a status field for stores never met.

## A node whose fsync hung missed cancels and deletes

- **Found by:** An independent tester (a model).
- **Symptom:** It streamed a deleted request, and completed a cancelled one.
- **Cause:** No disk operation had a timeout, and its sync replies waited for the disk, so its peers sent it nothing.
- **Fix:** After 5 s without a finished transaction, every call to the disk fails until one finishes. Outcomes and
  tombstones apply to memory before the disk. `status` names the node, which still accepts prompts through two other
  stores.
- **Test:** `test_store_whose_fsync_hangs_is_unwritable_until_it_ends`
- **Cost:** An fsync of over 5 s starts a repair.
- **Wrong guesses:** The timeout first applied to the rebuild of the indexes, which a large log could then never
  finish. A tester (a model) found that.

## Two nodes that accepted identical records both reported an outcome

- **Found by:** An existing test, after another fix had changed its timing.
- **Symptom:** In the simulator, one idempotent request was counted twice in 12 of 40 seeds. On real nodes it needs
  equal creation times.
- **Cause:** [Two first ballots](request-log-bugs.md#one-idempotency-key-got-two-final-outcomes) were ruled out by a second record or by two drivers. A driver
  that had its outcome did not count.
- **Fix:** A driver asks for promises if any peer drives the request or has a proposal for it.
- **Test:** `test_identical_records_of_one_id_reach_one_outcome`
- **Cost:** One more round of fsyncs for such a request.

## Simultaneous reads of large requests got 503

- **Found by:** An independent tester (a model).
- **Symptom:** 153 of 500 reads failed on a healthy cluster.
- **Cause:** A store answered only a prefix of a large batch, and the rest counted as silence.
- **Fix:** `Batcher` sends the rest again.
- **Test:** `test_simultaneous_reads_of_large_requests_are_all_answered`
- **Cost:** None.

An independent tester (a model) found a twin. Rendering 24 answers with 8,000 tokens of logprobs stalled the node, whose
other lookups then timed out. A node whose own event loop was late now repeats the lookup, for up to 20 s:
`test_node_that_was_itself_stalled_repeats_its_lookup`.

## New entry nodes denied a request that drains had left on one silent store

- **Found by:** An independent tester (a model).
- **Symptom:** Two of three entry nodes were drained, and the third was down when their replacements started. GET and
  DELETE gave 404, and the request returned with the third node.
- **Cause:** A silent store counted as repaired once all other stores had repaired their own rows. That assumes a second
  copy of each of its requests, and is trivially true of empty stores.
- **Fix:** A store calls another one repaired only if it has seen that one report two copies of everything, if that one was
  created during its own run, or if a new store has its address.
- **Test:** `test_new_stores_do_not_deny_a_request_that_drains_left_on_one_silent_store`
- **Cost:** If no running store has that evidence, unknown ids get 503 for `retention_s + stall_timeout_s`.

## Answers that drains had left on one store were 503 after a long downtime

- **Found by:** An independent tester (a model).
- **Symptom:** One of two entry nodes was drained, and the other booted 3 hours later. Its answers were 503 until they
  expired.
- **Cause:** An answer needed a second copy to show that no other store had erased it.
- **Fix:** If a store's saved roster has no other active store, no other had a copy. A downtime of up to 7 days then
  counts as a short one.
- **Test:** `test_answer_that_a_drain_left_on_one_store_survives`
- **Cost:** A backup of that last store restores its answers, like any backup of all holders.
- **Still open:** If the other holders' disks were lost during the downtime, the one copy stays 503
  (`test_answer_survives_the_loss_of_its_other_holder_during_a_downtime`). It is indistinguishable from one old backup
  of a cluster that erased the answer.

## A crash just after a migration revived ended requests

- **Found by:** An independent tester (a model).
- **Symptom:** At its next start, the store ran a cancelled request and served an expired one.
- **Cause:** The format version was committed before the clock, so that start did not count the old format's downtime.
- **Fix:** One transaction writes both. Format 1 first becomes format 2, whose downtime counts in the same way.
- **Test:** `test_downtime_counts_after_a_crash_that_follows_the_migration`
- **Cost:** None.
- **Still open:** A store that was down for less than `retention_s` before its upgrade brings back the answers that expired
  meanwhile, for up to that downtime (`test_version_2_log_expires_an_answer_during_a_short_downtime`). Format 2 left no
  tombstones, and counting the downtime would let a wrong clock erase answers on every store.

## One node's old backup brought erased requests back with their text

- **Found by:** An independent tester (a model).
- **Symptom:** One of three stores was restored from a backup of 4 hours. The requests that had been running at the backup, and
  had since expired, were `request_expired` instead of 404, each with about 100 tokens of its answer.
- **Cause:** Their tombstones had expired too, so the copies looked like unfinished requests that no other store had.
- **Fix:** In part. A request that ends with `request_expired` keeps no tokens. The manual says to start such a node empty.
- **Test:** `test_expired_request_has_no_text`; `test_old_backup_of_one_store_leaves_an_erased_request_unknown` (`xfail`)
- **Cost:** After a long downtime of all holders, the partial text of an unfinished request is no longer readable.
- **Why the status stays:** The other holders deny a request in the same way if they were restored from backups that precede
  it. Dropping the copy on their denial would then end an accepted request in silence.
  [Saved acknowledgements](request-log-bugs.md#backups-of-two-of-three-holders-brought-an-expired-answer-back) do not help: they show that a peer once had the request, and not
  whether it erased it or was restored too.

## An old downtime confirmed answers that had since been deleted

- **Found by:** An independent tester (a model), in the fix of [backup erased intact copies](request-log-bugs.md#after-a-long-outage-one-restored-backup-made-the-intact-disks-erase-their-answers).
- **Symptom:** Two stores were down for 2 minutes, and later deleted the answers of that time. Holders that returned after 8 days served them.
- **Cause:** A store counted for ever as having the answers that had finished in its downtime.
- **Fix:** It does so only until it can have dropped a tombstone. After that it neither confirms nor denies them.
- **Test:** `test_old_downtime_neither_confirms_nor_denies_an_answer`
- **Cost:** Such an answer gets 503 unless another holder decides.

## An old tombstone stopped or hid a later request with its id

- **Found by:** The project's own records, by reading the fix in [expiry tombstones](request-log-bugs.md#cancelled-and-expired-requests-ran-again).
- **Symptom:** In the simulator, one store still had an expiry's tombstone when a new request reused the id. The
  request's driver stopped if it had no client. That store answered 404 while the holders were late or cut off. As a
  new holder it never fetched the request, so a drain ended with one copy too few.
- **Cause:** Only the merge compared the two dates. The requests in memory got the tombstone before the merge, a lookup
  took any tombstone as final, and no row in a feed outranked it.
- **Fix:** An expiry's tombstone reaches the requests in memory only after the merge. It answers a lookup only if the
  replies are conclusive. A store that has one fetches any request that a feed lists with its id, and merges the two.
- **Test:** `tests/entry/test_reused_ids.py`
- **Cost:** An expired id is 503 instead of 404 while the replies are inconclusive, as with two silent stores.

## An older database beside a newer write-ahead log lost rows silently

- **Found by:** An independent tester (a model).
- **Symptom:** A node that was restored from a file-by-file copy of a running node was healthy in 3 of 4 trials. In two,
  it lacked up to 31 rows and kept up to 10 deleted requests, and never fetched them.
- **Cause:** SQLite applies any valid log to any database. The log had the newest feed cursors, while the rows of the
  checkpoint between the two copies were in neither file.
- **Fix:** Each commit writes its number to `PRAGMA application_id`. A node compares the two files before SQLite opens them,
  and refuses to start unless the log has the database's last commit or the next one.
- **Test:** `test_database_that_was_copied_before_a_checkpoint_is_refused_beside_the_later_wal`,
  `test_wal_that_was_copied_one_checkpoint_before_its_database_is_refused_or_loses_nothing`, tests/entry/test_wal_continuity.py
- **Wrong guesses:** The number first counted checkpoints. A log that was copied just before its database's checkpoint then
  looked like a crash before the truncation. That check also [refused torn logs](request-log-bugs.md#a-torn-write-prevented-an-entry-nodes-start).
- **Still open:** A checkpoint can change the database file while it is being copied
  (`test_database_that_changed_while_it_was_copied_is_refused_or_consistent`). Its pages carry no version, so only a checksum of
  the whole file would show that: the test's file passes `PRAGMA integrity_check`. Such a checksum would also refuse a file with
  one flipped bit, which today costs one row and may be the only copy of the others.
- **Cost:** The log is read once more at the start, and every commit writes the first page.

## One clock that was hours ahead at boot failed running requests

- **Found by:** An independent tester (a model).
- **Symptom:** One of three entry nodes restarted with its clock 8 hours ahead. Clients resumed there during 0.5 s of packet
  loss, and 20 of 20 requests ended with `request_expired`.
- **Cause:** That node's copies were dormant, and a resume may overlook late stores. The failure was chosen from the lookup's
  one copy, and was proposed although the holders' promises showed live copies.
- **Fix:** The failure is chosen from the copy that the promises give, and waits for every holder that is not silent.
- **Test:** `test_one_dormant_copy_does_not_fail_a_running_request`
- **Cost:** Such a resume waits for one fsync on each holder.

## Outcomes used the whole reserve of a full disk, and deletes then failed

- **Found by:** The project's own records, from a hint by an independent tester (a model).
- **Symptom:** Another program filled the filesystem while requests ran. After their outcomes, the store refused 199 of
  200 tombstones, and kept the content. On two such nodes, DELETE got 503.
- **Cause:** Outcomes and tombstones could grow the database to the same limit. A tombstone goes to the table's last
  page, so it can need a new page although it frees space in an older one.
- **Fix:** Outcomes use half of the reserve, and erasures up to three quarters.
- **Test:** `test_deletes_succeed_after_outcomes_have_used_their_part_of_the_reserve`
- **Cost:** None measured. The reserve is still finite.
- **Wrong guesses:** That hint blamed the tombstones of expiries. 3,000 of them prevented no delete.

## One answer over 32 MiB ended its holders

- **Found by:** An independent tester (a model).
- **Symptom:** Whenever a new node fetched an answer with 92,000 tokens and logprobs, both holders exited.
- **Cause:** A copy travelled in one frame, and the transport's error counted as an actor failure.
- **Fix:** A call or reply between entry nodes of over 16 MiB travels in parts of 4 MiB.
- **Test:** tests/entry/test_large_calls.py
- **Cost:** Each such call is encoded once more, to measure it.

## A refused attempt revived an expired request

- **Found by:** An independent tester (a model).
- **Symptom:** A cut-off entry node whose clock was 15 s ahead recorded idempotent prompts alone. Their retries completed
  elsewhere and expired. After the partition, up to 7 of 20 ran again, and were `completed` instead of 404.
- **Cause:** Two wall clocks made the attempt look like a later request with the same id, which outranks an expiry's tombstone.
- **Fix:** A copy that no two stores are known to have recorded is not fetched over a tombstone, and an isolated node does not
  run it. If it has no driver and all of its holders answer, a lookup that also finds a tombstone erases it.
- **Test:** `test_refused_attempt_on_a_clock_that_is_ahead_does_not_revive_an_expired_request`
- **Cost:** Such an id is 503 while an active store is silent.
- **Wrong guess:** The merge cannot apply this rule, because the row of an accepted request may list only its own store.

## A request that got 503 still ran

- **Found by:** The project's own records.
- **Symptom:** It completed, and was counted.
- **Cause:** An idempotent request's driver kept running after its write had failed.
- **Fix:** The driver stops. Without an idempotency key the request is left with a proposed failure. With one it may
  still run once two stores have it: a late acknowledgement looks like a lost write, and another node may already have
  answered a retry with 200. A failure would also be the answer to every retry of that key.
- **Test:** `test_request_that_no_second_store_recorded_stops`. Open:
  `test_idempotent_request_whose_acknowledgements_were_late_does_not_run`.
- **Cost:** None.

An independent tester (a model) showed that an answer which ended before the 503 was still recorded. A driver now proposes
nothing before its acceptance has ended.

## Repair left all copies at one site

- **Found by:** An independent tester (a model).
- **Symptom:** After one replacement or a short outage of a site, the loss of the other site lost requests.
- **Cause:** Only the first choice of holders looked at sites.
- **Fix:** `choose_replacements` prefers a second site, and adds one even to three holders. A drain requires it too.
- **Test:** `test_repair_keeps_a_holder_at_a_second_site`
- **Cost:** Requests from a site's outage get a fourth copy.

## A request that restarted seeds had just accepted was 404

- **Found by:** The simulator, with seeds 910821 and 911232. On real processes, it showed in 1 of 4 restarts.
- **Symptom:** The seeds were stopped with SIGTERM, restarted, and accepted a prompt before they had met the other entry
  nodes. Those answered 404 for it.
- **Cause:** A 404 needs every seed to confirm the list of members, but a seed that had left was not asked.
- **Fix:** Such a seed gets one ping. If a node answers there, it must confirm the list too.
- **Test:** `test_request_of_restarted_seeds_is_not_denied`
- **Cost:** For `retention_s` after a seed has left, the 404 for an unknown id takes 50 ms and one round trip longer.
- **Still open:** A restarted seed whose first answer is later than that is ignored, like one behind a partition.

## Open: a restored backup with a second downtime erases answers on intact holders

- **Found by:** An independent tester (a model), in the fix of [backup erased intact copies](request-log-bugs.md#after-a-long-outage-one-restored-backup-made-the-intact-disks-erase-their-answers).
- **Symptom:** One entry node was restored from a backup, and later rebooted. The other holders returned after 3 hours, and
  erased the answers that the backup lacked. A backup that was under 60 s old did the same.
- **Cause:** A store reported one downtime, so a reboot replaced the restore, and short downtimes had to be ignored.
- **Tried:** In 5d5fa0c, a store reported its last 32 downtimes, however short. That fixed the young backup, and
  [three outages](request-log-bugs.md#a-backup-revived-answers-that-had-expired-between-two-outages). A tester (a model) then showed four regressions on real processes, so it was undone:
  - A rolling restart counted as time in which nothing expired, although the other holders ran. A backup then revived answers.
    With restarts of over 60 s, it still does.
  - Restarts under a clock that was ahead let a backup revive deleted answers.
  - A short restart hid the restore from holders of 0.4.2, and a rollback to 0.4.2 misread the metadata.

  With equal clocks, the answers of the first symptom only became 503 instead of 404.
- **Test:** `test_answer_survives_a_backup_that_is_restored_soon_after_another_downtime` (`xfail`)
- **Rejected:** Feed cursors prove that a disk was rewound, but not that it has not erased the request since. The latest
  `finished_at` that a store has erased would be exact, but one outcome from a clock that was ahead would raise it for good.

## A restored database stayed readable by every user

- **Found by:** An independent tester (a model).
- **Symptom:** In a directory with other content, a restored file kept mode 0644, and so did its new write-ahead log.
- **Cause:** Mode 0600 applied only at creation.
- **Fix:** The node sets it at every start.
- **Test:** `test_restored_database_in_a_shared_directory_becomes_private`
- **Cost:** None.

## A resume just after a DELETE returned tokens

- **Found by:** An independent tester (a model).
- **Symptom:** It happened when the driver was 300 ms away.
- **Cause:** The DELETE was acknowledged before its tombstone had reached the driver, which answered the resume from
  memory.
- **Fix:** A DELETE waits for all responsive holders. A resume now also [looks the request
  up](request-log-bugs.md#a-cut-off-entry-node-served-a-deleted-request).
- **Test:** `test_resume_directly_after_a_delete_is_404_although_the_driver_is_distant`
- **Cost:** A silent holder delays a DELETE by 2 s.

## A resume behind a blocked link streamed a deleted request

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** The link between the driver and the node that took a DELETE was blocked. During 0.5 s of packet loss to the third
  node, 5 of 5 resumes on the driver streamed the deleted text.
- **Cause:** A resume may overlook late stores while a delete would wait for its node. Any peer's sync renewed that lease,
  although only the peer that sent it would wait.
- **Fix:** The lease needs a recent sync from every peer.
- **Test:** `test_syncs_with_one_peer_do_not_let_a_resume_overlook_the_delete_of_another`
- **Cost:** From 2 s after a peer falls silent until it is declared dead, a resume waits for the other stores' replies.

## After two entry machines were lost, a rolling restart made every request 503

- **Found by:** Two independent testers (models), in the fix for [unsynced copies](request-log-bugs.md#a-stale-copy-looked-synced-beside-a-new-store-or-a-damaged-tombstone).
- **Symptom:** Reads got `entry_node_syncing` for an hour and orphans were not taken over, while `status` was healthy.
- **Cause:** The rule applied to requests that the silent stores never held, and each process forgot with whom it had
  synced.
- **Fix:** The rule needs a silent store among the holders. Peers pass on the silent stores that they were synced with.
  `status` names the addresses that a store waits for.
- **Test:** `test_rolling_restart_keeps_the_requests_of_two_crashed_stores_readable`, and
  tests/entry/test_late_replies.py
- **Cost:** None.

## A cut-off holder's false failure erased a running request

- **Found by:** An independent tester (a model).
- **Symptom:** A `store: false` request became 404 at token 892 of 1,000, a minute after a partition had healed.
- **Cause:** The cut-off holder stored `stage_unavailable` on its own disk. That row expired into a tombstone, which
  outranks everything.
- **Fix:** With [agreed outcomes](agreed-outcomes.md), one store cannot create an outcome, and a row without one never
  expires.
- **Test:** `test_cut_off_holder_neither_reports_a_failure_nor_erases_a_running_request`
- **Cost:** Those of agreed outcomes.

## One of two entry nodes refused to report short requests

- **Found by:** An independent tester (a model).
- **Symptom:** With the other node drained, 10 of 10 requests that had ended before their first fsync got 503.
- **Cause:** Each row's `recorded_on` named only its own store.
- **Fix:** The final outcome is written after its acceptance, with the stores that accepted it.
- **Test:** `test_survivor_of_two_entry_nodes_reports_a_request_that_ended_before_its_first_fsync`
- **Cost:** Those of agreed outcomes.

## One idempotency key became two requests on eight entry nodes

- **Found by:** An independent tester (a model).
- **Symptom:** A cancel or DELETE ended only one of them.
- **Cause:** Each acceptor chose random holders, and a driver ended its request without a lookup.
- **Fix:** Resume, cancel and DELETE always look up, and merge the holders. After its write, an acceptor of an
  idempotent request looks up again, so one of two finds the other.
- **Test:** `test_one_id_that_two_of_eight_nodes_accept_at_once_ends_on_both`
- **Cost:** One more lookup for each idempotent request, in the background.

## A node that had just reconnected gave stale answers

- **Found by:** The project's mixed load on eight entry nodes, in 3 of 24,015 calls.
- **Symptom:** Within a second of a partition's end, the node that had been cut off served a deleted request, and
  reported a completed one as paused.
- **Cause:** It still counted the holders as silent, so its own reply and that of any other store were enough.
- **Fix:** A store counts as the second one only once a sync with it has succeeded. That sync tells which stores it
  reaches. If a holder and a second of those have not answered, and no store with a copy reaches them, a lookup gives 503.
  No outcome is decided without two such holders.
- **Test:** `test_two_stores_do_not_continue_without_holders_that_one_of_them_reaches`
- **Cost:** Those 503s, until a repair has copied the request to a store that reaches the holders.

The first fix refused every lookup while two stores were hidden. An independent tester (a model) showed that one blocked
link between two of three sites then stopped all idempotent prompts:
`test_blocked_link_between_two_of_three_sites_refuses_no_new_request`.

## A node served a deleted answer while its partition healed

- **Found by:** An independent tester (a model).
- **Symptom:** For one second, 19 of 100 reads after an acknowledged DELETE got the text.
- **Cause:** A lookup counted the stores that were active at its start, and those that were lost at its end. One that gossip
  made active in between was in neither set, so the node did not count as alone.
- **Fix:** It counts the currently active stores too.
- **Test:** `test_lost_store_that_becomes_active_during_a_lookup_does_not_expose_a_deleted_answer`
- **Cost:** Those reads get 503.

## Stored records that did not decode ended every entry node

- **Found by:** An independent tester (a model).
- **Symptom:** Release 0.3.0 stored [a quoted null](output-bugs.md#the-string-null-as-a-parameter) as None. Each takeover then raised, also
  after every restart.
- **Cause:** Readers decoded the whole record strictly.
- **Fix:** `load_record` keeps the owner of such a record, whose request fails with `generation_failed` and can be
  deleted. The log itself decodes only the fields that it needs.
- **Test:** tests/entry/test_invalid_records.py
- **Cost:** None.

## A node at another holder's address served deleted text

- **Found by:** An independent tester (a model).
- **Symptom:** A store that had missed a DELETE restarted alone at a peer's former address, and served the request.
- **Cause:** It counted itself as that peer's replacement, and so as synced with it.
- **Fix:** Only a store that has never moved replaces another. Replaced stores stay unsynced while any other is.
- **Test:** `test_store_at_the_address_of_another_holder_serves_nothing_before_a_sync`
- **Cost:** None.

## The tombstones of expired requests filled a small disk

- **Found by:** An independent tester (a model).
- **Symptom:** In four cycles of filling and expiry, a disk of 3 MiB took 1,486, 1,015, 919 and 707 requests before its
  first 503.
- **Cause:** A store dropped these tombstones early only after a write had failed, and stopped once it was writable.
- **Fix:** It drops them early from three quarters of its page limit. The fourth cycle then took 1,716.
- **Test:** `test_expiry_tombstones_do_not_fill_a_disk`
- **Cost:** On such a disk, an expiry protects against a restored backup for only 60 s. Younger tombstones still take room.

## A torn write prevented an entry node's start

- **Found by:** An independent tester (a model).
- **Symptom:** With garbage in the first commit after a checkpoint, as a power loss can leave it, the node exited with
  "is newer than the database beside it".
- **Cause:** The [check for inconsistent backups](request-log-bugs.md#an-older-database-beside-a-newer-write-ahead-log-lost-rows-silently) read frames that SQLite discards.
- **Fix:** It verifies each frame's salt and checksum, and counts only complete commits, as SQLite's recovery does.
- **Test:** `test_torn_first_commit_does_not_prevent_the_start`, `test_crash_during_a_checkpoint_loses_nothing`
- **Cost:** Usually one commit is verified. After a crash during a checkpoint, the whole log of up to 16 MiB is.

## Two damaged rows of one request were never restored

- **Found by:** The simulator, with seeds 40687, 40845 and 40957.
- **Symptom:** The request stayed readable, but with two copies too few.
- **Cause:** Each store waited for the other's answer, and a damaged row counted as none.
- **Fix:** It counts as an answer, if the store with the intact copy is synced, so that the copy is already served.
- **Test:** `test_two_damaged_rows_of_one_request_are_restored`
- **Cost:** None.
- **Wrong guesses:** It first counted without that condition. A tester (a model) showed that a holder which had missed a delete
  then overwrote two damaged tombstones (`test_two_damaged_tombstones_are_not_restored_from_a_stale_copy`).

## One idempotency key got two final outcomes

- **Found by:** An independent tester (a model).
- **Symptom:** One key reached two entry nodes within a few milliseconds. With two models and fsyncs of 30 ms, both clients got
  200 with different texts for 3 to 5 of 800 keys. With one model, such a request was counted twice.
- **Cause:** Both nodes proposed with ballot 0. Each looked for two records or two drivers after its write, but a store keeps
  the record that it wrote first, so the later node saw one record, which was not its own.
- **Fix:** A driver asks for promises once any write reply or lookup shows another record. If neither node's writes do, their
  quorums are disjoint, and the later lookup finds the other's record.
- **Test:** `test_two_records_of_one_id_reach_one_outcome`
- **Cost:** One more round of fsyncs for such a request. With two models, 3 of 1,600 keys ended with `token_mismatch`.

## Unknown ids stayed 503 after two entry nodes were replaced, and `status` showed no reason

- **Found by:** An independent tester (a model).
- **Symptom:** Two of three entry nodes were killed together, and empty ones started at their addresses. Unknown and expired ids
  stayed 503, although the documentation said that a replacement ends this. `status` listed no problem.
- **Cause:** Two stores that fall silent together stay in the roster for `retention_s + stall_timeout_s`, and no problem covered
  replaced ones.
- **Fix:** `status` and the documentation state the reason and the duration. The 503 stays: a request is acknowledged after two
  fsyncs, so those disks may have had its only copies, and a 404 would deny an accepted request.
- **Test:** `test_two_stores_that_were_replaced_together_are_reported`
- **Cost:** None.

## A tombstone on one store caused a 404

- **Found by:** An independent tester (a model).
- **Symptom:** A DELETE got 503 at a cut-off node, later calls there got 404, and the request returned when that node
  was lost.
- **Cause:** Any tombstone meant 404. Its `recorded_on` was inherited from the request, so it could not tell.
- **Fix:** A tombstone starts with an empty `recorded_on`. After two fsyncs it is written again with those stores. Until
  then, every call replicates it before it answers 404.
- **Test:** `test_tombstone_on_one_store_causes_no_404`
- **Cost:** One more round trip and fsync for each DELETE.

A tester (a model) suspected a second path, which the simulator confirmed. A write of a request met a tombstone in one reply, and
added the stores of later replies to that tombstone's `recorded_on`. A cancel could then get 404 with the tombstone on one store.
A store now counts only for the kind of copy that it was sent, and every 404 for a tombstone replicates it first
(`test_cancel_that_meets_a_tombstone_on_one_store_replicates_it_before_its_404`). A DELETE's 200 was not affected, because it
counts the replies to the tombstone itself.

## The drain of a node with a hung disk succeeded although it had the last copies

- **Found by:** The simulator, with seed 910384.
- **Symptom:** One of two entry nodes was drained, the other's disk hung, and two new nodes started. `stagewire drain` then
  reported success for the hung node, and no running node had its requests.
- **Cause:** An unreadable store relies on its peers' repairs, which assumes a second copy of each request. Empty stores
  have trivially finished theirs.
- **Fix:** For each holder that has left the roster, the store must have seen its rows replicated since, or that holder drain
  beside a third store.
- **Test:** `test_unreadable_store_drains_after_another_drain_only_if_that_left_a_second_copy`
- **Cost:** If another holder crashes for good while a disk is unreadable, that node's drain waits for the disk.

## An unreadable store kept new entry nodes unhealthy

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** While one disk returned EIO, its replacement reported `entry_node_syncing`. Damage to SQLite's structures
  stops a node from starting.
- **Cause:** A failed call counted as nothing to wait for, but a failed read did not.
- **Fix:** Health does not wait for an unreadable peer. A failed read also makes a store unwritable, so its copies are
  repaired and `status` names it.
- **Still open:** Structural damage prevents the start, with an error that names the remedy
  (`test_log_with_a_damaged_page_opens`). Renaming the file and starting a new store was tried and undone. A tester (a
  model) showed that SQLite reports one transient EIO as corruption, so intact copies were discarded, and that the
  renamed file kept deleted prompts for ever. A repair in place failed too: zeroing 87 of a log's 118 pages, one at a time,
  prevented the start, and neither `REINDEX` nor `VACUUM` repaired any of them.
- **Test:** `test_unreadable_store_does_not_keep_a_new_store_unhealthy`
- **Cost:** None.

## A delete on a full disk expired the answers from before a long downtime

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** Shown in a unit test only: the store's answers were gone at its next start.
- **Cause:** The full disk had not saved the downtime. The tombstone's later time then counted as run time.
- **Fix:** The first write after a long downtime saves the clock in the same transaction.
- **Test:** `test_delete_on_a_full_disk_after_a_long_downtime_does_not_expire_other_answers`
- **Cost:** None.

## A stale copy looked synced beside a new store or a damaged tombstone

- **Found by:** An independent tester (a model).
- **Symptom:** A node that had missed a DELETE and a cancel restarted beside a new node, and served and ran those
  requests. A stale copy also replaced a tombstone with one flipped bit.
- **Cause:** A new store counted as synced with every store. A fetch omitted a damaged row silently, and any copy could
  restore one.
- **Fix:** A store inherits the unsynced stores of a peer that it fetches from. A pause, a failed write or an omitted
  row also makes a peer unsynced. A damaged row is restored only from a tombstone, or once every other store has
  answered.
- **Test:** `test_new_store_does_not_make_a_stale_copy_look_synced`,
  `test_stale_copy_does_not_replace_a_damaged_tombstone`
- **Cost:** If one holder restarts and two stores stay down, their requests get 503 and do not run, until those stores
  return, are replaced at their addresses, or `retention_s + stall_timeout_s` passes.
- **Open:** That cost is shown by `test_request_on_one_surviving_disk_continues_beside_nodes_at_new_addresses`, which is
  expected to fail. [full restart after two losses](request-log-bugs.md#after-two-entry-machines-were-lost-a-restart-of-all-others-blocked-their-requests) has the argument.

## A backup revived answers that had expired between two outages

- **Found by:** An independent tester (a model), in the fix of [backup erased intact copies](request-log-bugs.md#after-a-long-outage-one-restored-backup-made-the-intact-disks-erase-their-answers).
- **Symptom:** After two outages in quick succession, one restored node made all three serve expired answers.
- **Cause:** The uptime between the two counted as downtime, so the other holders seemed unable to have erased them.
- **Fix:** Only the downtimes add up.
- **Test:** `test_uptime_between_two_downtimes_ages_an_answer`
- **Cost:** None.
- **Still open:** With three outages, an answer that finished after the first is still credited with it. 0.4.1 erased that answer
  (`test_downtime_before_an_answer_does_not_extend_its_lifetime`). Crediting only one outage would erase unexpired answers instead.

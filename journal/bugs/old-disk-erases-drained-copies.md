# One old disk erased the answers of two drained stores in an upgrade from 0.4.3

**Found by** an independent tester (a model), in the fix of [raised-retention-revives-erased](raised-retention-revives-erased.md).

**Cause.** A row that only lost or drained stores had was erased at any age if an active store lacked it. After two drains, that store was the
only other copy, and it had been restored.

**Fix.** The rule applies only to lost stores, whose copies the old cluster had repaired.

**Test.** `test_one_old_disk_erases_no_recent_answer_of_two_drained_stores`.

**Cost.** A drained store's rows are judged by `retention_s` again, so raising it in the same upgrade can bring them back.

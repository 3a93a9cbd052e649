# The return of a current node erased the answers accepted since a restore or a `forget`

**Found by** an independent tester (a model).

**How it showed.** Three of four nodes were restored from old backups, and accepted prompts. The fourth returned, and 15
to 28% of the new answers were 404 within 18 s, with no report.

**Cause.** A view over 16 changes ahead counted as a descendant, and brought its own clock. That clock was ahead by the age
of the backups, so every new answer had expired.

**Fix.** Each choice without a proven majority starts a clock with its own id. No time is adopted between two clocks: a row
moves with its remaining retention. New prompts go to a new group, which has only one history. See
[request-log-merge.md](../request-log-merge.md).

**Test.** `test_return_of_a_current_store_after_a_restore_keeps_the_retention_of_both_histories`. The random disasters
did not notice an import without the translation, because their clocks differ too little, so only this test pins it.

**Cost.** A store that is no longer a member knows its group's time only as of the last view change, so the rows that it
imports can last up to 10 minutes longer.

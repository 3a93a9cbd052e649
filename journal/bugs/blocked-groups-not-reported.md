# Blocked groups were not reported, and `forget` was advised for running stores

**Found by** an independent tester (a model). One disk's fsyncs failed and another node rebooted. Every request got 503, and no group counted as blocked.
Under load, 503s named running stores as missing.

**Cause.** A member that answered status calls counted as a voter. A member that missed one call counted as missing.

**Fix.** A status cannot tell whether a store can vote, since a full one can. So a group also counts as blocked once it has been sealed,
without a majority, or waiting for an unwritable voter for 5 s. The 503 and `status` advise `forget` only if the group could not continue even
with the silent members that membership reports as alive. A node that reaches no peer does not trust that report.

**Tests.** `test_group_whose_voter_cannot_write_answers_or_is_reported`, `test_store_that_runs_behind_a_broken_link_is_not_proposed_for_forget`
and `test_group_that_waits_for_a_failing_disk_is_reported_without_a_forget_command`.

**Cost.** A node outside a group does not see its seal, so only the members report that case.

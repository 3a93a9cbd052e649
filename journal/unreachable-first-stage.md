# A first stage that no entry node could reach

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

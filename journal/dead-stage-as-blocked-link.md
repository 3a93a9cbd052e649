# A killed stage was logged as a blocked link

**Found by.** An independent tester (a model).

**Symptom.** In 2 of 4 loaded runs, `link_blocked` named a stage 3 s after its SIGKILL.

**Cause.** The planner took a member that nobody suspected yet for alive.

**Fix.** Each end of a failed link must answer a membership probe after the failure.

**Tests.** `test_dead_stage_that_nobody_suspects_yet_is_no_blocked_link`.

**Cost.** One round trip before each repair.

# A blocked link was repaired without ever being named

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

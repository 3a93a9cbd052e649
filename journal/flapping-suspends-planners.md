# Flapping spares suspended every planner

**Found by.** An independent tester (a model).

**Symptom.** While 16 idle nodes flapped, a vacancy stayed open for over 65 s beside 8 healthy spares.

**Cause.** Every revival suspended all planners for 2 s more, without a limit. Three other waits had no limit either:
deaths deferred changes of stage index, any move or preload deferred substitutions, and a backup's delay restarted
whenever its plan chose another spare.

**Fix.** A quiet period lasts at most 6 s, and a review runs before the next begins. Only a revived holder prolongs one.
Other moves defer a substitution by at most 10 s, preloads defer nothing, and a backup's delay follows the vacant names.

**Tests.** `test_vacancy_is_filled_while_idle_nodes_flap` and `test_quiet_period_ends_although_events_continue`.

**Cost.** If revivals after a partition take over 6 s, a spare may replace a holder that was about to return.

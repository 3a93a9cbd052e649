# Kubernetes undid an entry node's drain

**Found by** an independent tester (a model). A StatefulSet restarted the drained container, the scale-in sent SIGTERM, and one more
reboot gave 503 for all 60 stored requests.

**Cause.** The restarted store joined again, and SIGTERM keeps a store in its groups, because a restart usually follows.

**Fix.** A finished `stagewire drain` is saved in the store's metadata. The next SIGTERM then leaves the groups, and clears the mark.

**Rejected.** Keeping a drained store out of all groups. The manual lets an operator restart a drained node, and nothing
distinguishes that restart from a StatefulSet's.

**Tests.** `test_restart_of_a_drained_entry_node_does_not_undo_its_drain`, `test_only_the_first_sigterm_after_a_drain_counts_as_a_removal`.

**Cost.** If a drained node returns to service, its next restart by SIGTERM shrinks its groups while it is away, as a drain does.
That handover has SIGTERM's limit of 20 s.

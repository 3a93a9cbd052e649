# An earlier drain turned a later restart into a removal

**Found by** an independent tester (a model). A node was drained, returned and served. Its next SIGTERM shrank all groups to two
members, and one more loss gave 503 until `forget`.

**Cause.** The mark of [restart-undoes-drain.md](restart-undoes-drain.md) never expired, and an unfinished drain set it too.

**Fix.** Only a finished drain sets the mark. The next start deletes it, and counts SIGTERM as a removal for 5 minutes.

**Test.** `test_sigterm_keeps_the_groups_of_a_drained_node_that_has_returned_to_service`.

**Cost.** A scale-in after those 5 minutes, or after a second restart, leaves the store in its groups. A routine SIGTERM within them
still counts as a removal, also after a restore from a backup of the drained directory.

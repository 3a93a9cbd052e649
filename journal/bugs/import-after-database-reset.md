# An import could end the node after a database reset

**Found by** the project's own records. It was shown only in the simulator.

**Cause.** A repair or a reset can drop a group's state. If the import's next transaction failed too, `_import_group` raised `KeyError`, and
it is a critical task.

**Fix.** Without that state the store has no segment, so the task ends. It starts again if the next transaction finds one.

**Test.** `test_import_ends_if_the_store_has_lost_the_group_state_and_cannot_save_it_again`.

**Cost.** None.

# The import excused two stores, and revived deleted requests

**Found by** an independent tester (a model), in two forms. Each had a third, late store with the tombstones.

1. After `forget` of a destroyed store, 100 of 100 deleted requests returned.
2. One zeroed page made a store reset its database. It kept its id, answered "no row", and reported its import as finished.
   20 of 20 deleted requests returned.

**Cause.** A write with two fsyncs survives one missing store. Both kinds of store left the count of missing ones.

**Fix.** `OldRoster.is_conclusive` counts a forgotten store while any other is silent. A store without its old data stays silent,
and lists itself in `emptied_stores`. If it is the only loss, it forgets itself once all others have finished. Otherwise the operator
may forget it, although it runs.

**What failed.** The first version always needed `forget`. One damaged page then left a critical problem in `status`, and kept the damaged file.

**Tests.** `test_forgotten_store_and_silent_store_are_two_missing_stores`, `test_store_that_damage_has_emptied_counts_as_missing` and
`test_two_emptied_stores_are_missing_until_they_are_forgotten`.

**Cost.** After `forget`, the import waits for every other store.

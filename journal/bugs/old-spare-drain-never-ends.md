# The drain of an old model's spare never ends (open)

**Found by** an independent tester (a model), in the fix of [drain-without-entry-nodes](drain-without-entry-nodes.md). The entry nodes crashed, and
restarted with another model.

**Cause.** A spare waits while crashed entry nodes of its model may hold requests, and cannot tell that the new ones have their directories.

**Not attempted.** The wait names its remedy, which is SIGTERM. The old bug failed accepted requests, so that fix stays.

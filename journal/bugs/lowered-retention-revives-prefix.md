# A deleted prompt's prefix returned after `retention_s` was lowered

**Found by** an independent tester (a model). A request was accepted with a day of retention and deleted with 10 minutes. Two hours and a
restart later, its prompt had 96 cached tokens.

**Cause.** The namespace's tombstone had the deleting node's retention, and the KV blocks that of the accepting node.

**Fix.** The tombstone lasts for the longer of the two.

**Test.** `test_namespace_is_not_reused_after_the_retention_was_lowered`.

**Cost.** None.

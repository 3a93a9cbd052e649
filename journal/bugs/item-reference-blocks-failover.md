# Requests with an `item_reference` did not continue without a majority

**Found by** an independent tester (a model). With one entry node left, 19 of 28 non-streaming calls and about 10 of 28
streams ended with `entry_unreachable`.

**Cause.** A retry and a resume rebuilt the prompt from the body, and resolving a reference is a majority read.

**Fix.** A retry whose references cannot be read continues from the node's own record, if the node saw the acceptance
and the digest matches. A stream's first connection carries the resolved items, signed, and the client returns them. A
node uses them only if the lookup is unavailable, so never for a response that it knows as deleted, and only to rebuild
the accepted digest.

**Rejected.** Reading any single copy of the referenced response: the survivor may be outside that group too, and a
stale copy may have been deleted.

**Test.** `tests/api/test_item_reference_failover.py`.

**Cost.** Such a stream carries its referenced items once, up to 1 MiB, and its client keeps them. A non-streaming
retry still gets 503 without a majority if the request has already ended.

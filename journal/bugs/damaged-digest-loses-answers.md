# A damaged digest made drains lose answers

**Found by** an independent tester (a model). After one flipped bit in `digests` and two successful drains, 18 of 600
answers were 404 for good.

**Cause.** A copy lists only the buckets in `digests`, and the same table proves that the copy is complete. Nothing compared
it with the rows.

**Fix.** A vote, and a copy that no vote follows, first count the group's entries in `registers_by_expiry` against the
digests. A listing recomputes each bucket's hash from its entries, so a damaged entry hides no row either. The periodic pass
does both. See [the design](../request-log-derived-structures.md).

**What failed.** Hashing only the key and the expiry time: a flipped `state` inside the scanned range passed. Random flips
found that.

**Tests.** `tests/request_log/test_derived_damage.py`, the cases `digests` and `registers_by_expiry`.

**Cost.** 0.14 µs for each of the group's rows while it is sealed, and 1.6 µs for each listed row.

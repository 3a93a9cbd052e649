# A healthy replacement joined no group for 60 s

**Found by** an independent tester (a model). Two of five entry nodes were lost, and one replacement passed `/health` without having
copied a request. After a third loss, all 201 requests got 503, although at most two of five nodes had ever been missing.

**Cause.** Four stores give a view of three. `ViewChanger._plan_members` took every smaller view for a shrink, which waits 60 s for the
missing members to return. The replacement stopped waiting for its groups after 10 s.

**Fix.** The 3 s delay of a replacement also applies if the successor adds a store, or survives more losses than the present view still
does. It came with the merge of histories (c536f9ed).

**Test.** `tests/request_log/test_replacements.py`. With 0.5.0, its read fails with "has no majority without" the three lost stores.

**Cost.** A group of five that misses two members for over 3 s changes its view twice if they return. That was not measured.

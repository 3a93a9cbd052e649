# A shrinking KV budget returned no memory

**Found by** an independent tester (a model). After 24 concurrent streams, a stage under memory pressure reported 510 MiB of blocks, and kept 1,369 MiB resident.

**Cause.** Only entirely free slabs were unmapped. Concurrent streams interleave their blocks, and [slabs had grown](stage-exceeds-kv-budget.md) from 5 blocks to 23.

**Fix.** The pages of idle slots in partly used slabs are freed too, and those slots are reused before a new slab is mapped. Such a slab gets `MADV_NOHUGEPAGE` until then,
so that khugepaged does not fill the gaps.

**Test.** `tests/model/test_block_pool_release.py`.

**Cost.** A trimmed slab has small pages until khugepaged joins them again, so its reuse faults more often, and a killed stage frees it more slowly. Neither was measured.

# Tombstones can fill a disk (open)

**Found by** the project's own records. On disks of 2 MiB, prompts got 503 after about 3,000 requests, until the tombstones were dropped.

**Why it is open.** The only space to free is the tombstones, and the test and its script demand that they go about a minute after the expiry. They
are promised for `retention_s` + 1 hour. Without one, an idempotent retry runs a second time. The view's watermark would also pass
recent requests, so a merge after a partition of minutes would lose accepted ones or serve deleted ones. A 503 that ends by itself is
the smaller harm. Nothing was built.

**Test.** The `xfail` `test_expiry_tombstones_do_not_fill_a_disk`.

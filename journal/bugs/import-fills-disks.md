# The import from 0.4.3 filled the disks

**Found by** an independent tester (a model). Five nodes had databases of 35 MiB on disks of 64 MiB. After the upgrade, 20 of 20 prompts got 503.
With 41 MiB, so did 443 of 1,750 old answers.

**Cause.** Five copies replace three, and the background import wrote until the stores were full.

**Fix.** With five or more writable stores, a store whose database is at three quarters of its limit imports only unfinished requests and
tombstones in the background. Its answers expire in place, and a drain still imports everything.
A read by id needs no register if all old stores answer, and two or more copies all have one outcome, since any later import
gives that outcome too. A DELETE writes its tombstone, and then deletes the old rows.

**What failed.** The pause alone: reads then filled the disks, and 69 of 1,500 answers got 503.

**Rejected.** A refusal at the first start: each node decides alone, so some would migrate and others not, and neither release could run.

**What remains.** Idempotent retries still import, and so do reads while an old store is missing. Enough of them fill the disks. A copy whose
store fails during a DELETE stays on its disk until it expires, or the import continues.

**Tests.** `tests/request_log/test_import_space.py`.

**Cost.** On such disks, the import lasts for up to `retention_s`. Meanwhile, the old answers keep three copies, which nothing repairs, and get 503 if two
old stores are missing. During any import, other reads of an old id take one or two more round trips.

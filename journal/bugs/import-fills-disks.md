# The import from 0.4.3 filled the disks

**Found by** an independent tester (a model). Five nodes had databases of 35 MiB on disks of 64 MiB. After the upgrade, 20 of 20 prompts got 503.
With 41 MiB, so did 443 of 1,750 old answers.

**Cause.** Five copies replace three, and the background import wrote until the stores were full.

**Fix.** With five or more writable stores, a store whose database is at three quarters of its limit imports only unfinished requests and
tombstones in the background. Its answers are imported when a client asks, or expire in place. A drain still imports everything.

**Rejected.** A refusal at the first start: each node decides alone, so some would migrate and others not, and neither release could run.

**What remains.** A read still imports its request. Clients that read most old answers fill the disks, and the rest get 503 until others expire.
Serving an answer without a register needs a second path for retries and DELETEs. `test_every_old_answer_is_readable_without_space_for_its_import`
is expected to fail.

**Test.** `test_background_import_leaves_space_for_new_prompts_and_ends_after_the_retention`.

**Cost.** On such disks, the import lasts for up to `retention_s`. Meanwhile, the old answers keep three copies, which nothing repairs, and get 503 if two
old stores are missing.

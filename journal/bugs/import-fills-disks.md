# The import from 0.4.3 filled the disks (open)

**Found by** an independent tester (a model). Five nodes had databases of 35 MiB on disks of 64 MiB. After the upgrade, 20 of 20 prompts got 503.
With 41 MiB, so did 443 of 1,750 old answers.

**Cause.** Five copies replace three, and the background import wrote until the stores were full.

**Tried, and undone** (d96a7241, dfaeced4). A store paused its background import at three quarters of its limit, and agreed answers were read
from their old rows. The script passed. But nothing repairs old copies, so another tester lost 26 of 950 answers with three machines that were replaced in turn, and a store that missed a DELETE kept the
content. That is worse than 503 until space is freed. The pause alone let reads fill the disks.

**Rejected.** A refusal at the first start: each node decides alone, so some would migrate and others not, and neither release could run.

**Test.** `tests/request_log/test_import_space.py` (an expected failure).

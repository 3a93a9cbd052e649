# A large `resize` froze every entry node

**Found by** an independent tester (a model). With 6,000,000 pipelines, each scrape blocked the event loop for over 10 s.

**Cause.** The diagnosis built one list item for each missing stage.

**Fix.** It lists one missing pipeline more than there are spares, and counts the others.

**Test.** `api/test_large_resize.py`. **Cost.** None.

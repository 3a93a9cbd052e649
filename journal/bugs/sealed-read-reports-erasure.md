# A sealed view reported an erasure that its successor lacked

**Found by** an independent tester (a model). A GET returned 404 with `X-Request-Erased`, and later ones returned the answer. The successor had
a majority of new stores, and the DELETE's node crashed while it waited for the seal.

**Cause.** A regression of [reads during a seal](slow-disk-keeps-groups-sealed.md). A sealed store merges a tombstone after its vote, so
the successor lacks it. A read that found it on a majority took it as confirmed. The model missed it, because its sealed member dropped that message.

**Fix.** A sealed store refuses the read of a tombstone. That includes one from an expiry during the seal. The model's sealed member now merges
a decided value, and refuses that read too. Without the refusal, 7,500 seeds of `bounded` still pass, so the model is no evidence for this fix.

**Test.** `test_sealed_view_reports_no_erasure_that_its_successor_may_lack`.

**Cost.** The 404 of an erased request waits for the whole seal, as in 0.5.0.

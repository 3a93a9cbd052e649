# Stages behind a site's filter stayed `direct`, and recoveries took up to a minute

**Found by** an independent tester (a model), as two regressions of
[the second checker](one-checker-decides-reachability.md).

**Symptom.** With a one-way filter between two sites, a stage's death paused streams for 40 to 48 s instead of 17 s. With
a firewall that still admitted one entry node, it paused them for 44 to 61 s instead of 17 to 26 s, and prompts failed.

**Cause.** A different peer confirmed a failed check, preferably an entry node that had reported no timeout. Its success
discarded the failure. Each new pair of stages then waited for a connection timeout, or had no route at all.

**Fix.** The cost of a wrong verdict depends on the role. An entry node or a relay that gives up its port removes a seed
and a relay, so it still needs a second peer. A stage only needs relays, so the peer that failed confirms its own
failure, as long as a live entry node or relay accepts connections and relays. Inconclusive checks still do not count.

**Not built.** Two failures by any two peers, with successes between them: the second peer would first have to wait for
its own timeout, which is the delay to avoid.

**Tests.** `tests/networks/test_site_filters.py`.

**Cost.** As in 0.5.0, one peer that cannot dial a stage moves it to relays for all peers, until that peer's check
succeeds or the peer leaves.

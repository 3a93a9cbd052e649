# Closed streams accumulated without a bound

**Found by** an independent tester (a model). With about 10,000 closed streams of as many users, each entry node spent most of a core on
them, and the loss of one paused other users for up to 45 s.

**Cause.** The only bound was 128 for each user. On busy stages only the oldest advances, so they arrive faster than they end, and each
costs heartbeats, checks and saves. A takeover opened an attempt for each at once, although nearly all had been waiting for idle stages.

**Fix.** An entry node keeps 512 requests without a client, and a new prompt ends the excess with `abandoned`. The checkpoint says
whether a request waits for idle stages, so it still does after a takeover.

The order took three tries on paper. Oldest first lets one key's flood evict another team's request within seconds. Largest user or key
first evicts a user's five streams a moment after their connection broke, because a busy node is always at its limit. The product of the
time without a client and the key's count has neither flaw. For 10 s a request is spared, since a load balancer's restart disconnects
more clients than the limit at once.

A second tester showed that sparing a burst of 600 young requests ended every older one of other keys instead. All requests are now
ranked, and only those of the excess that are old enough end.

Silent heartbeats for unchanged requests were not built: with the bound, they would save under a tenth of a core.

**Tests.** `tests/pipeline/test_detached_bound.py`.

On real processes, one run each on four shared cores, in the 80 s after the kill:

| | Closed streams | Takeovers | Longest pause of other users | Their completed requests |
|---|---|---|---|---|
| Before | 9,936 | 3,366 | 29 s | 35 |
| After | 11,526 | 556 | 0.1 s | 358 |

**Cost.** A client that returns after its node has seen 512 later closes gets `abandoned` instead of its answer. A resume of a request
that was waiting for idle stages starts up to 0.1 s later on another node.

**Later.** A third tester showed the same displacement among the users of one key, so the age is also multiplied by the user's count.

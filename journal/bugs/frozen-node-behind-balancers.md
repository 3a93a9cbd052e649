# The hedges against a frozen node behind load balancers missed three cases, and loaded slow links

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| With `retention_s = 45`, 3 of 9 stored calls got 404 | Only calls with `store: false` were hedged | Every call of up to 16 KiB is hedged |
| Behind two load balancers, streams paused for 59 s | Only a client with one URL hedged streams | Any URL may be a load balancer |
| 1 stream in 80 paused for over 30 s | Three hedges fit in the time left, and a third of them reach the frozen node | A resume's hedges overlap, so ten fit |
| 200 small prompts at 1 Mbit/s took 65 s instead of 28 | Each waiting prompt was uploaded again every 5 s | No stream is hedged while its URL's probes take over 0.5 s |

**Rejected.** Recognizing a load balancer by the nodes that answer its probes: one that balances connections sends all probes to one node.

**Tests.** The last four of `tests/client/test_hedging.py`. They replace `test_stored_prompt_is_not_hedged`, which asserted the first bug.

**Cost.** Behind a load balancer, a call of over 15 s has a second client for a third of its time, so two nodes may compute it then. The
chance of a pause of over 30 s is smaller, and not zero: about 1 in 3 to the power of 11 with three nodes.

# The hedges against a frozen node behind load balancers missed three cases, and loaded slow links

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| With `retention_s = 45`, 3 of 9 stored calls got 404 | Only calls with `store: false` were hedged | A stored call is hedged once a probe of its URL has failed |
| Behind two load balancers, streams paused for 59 s | Only a client with one URL hedged streams | Any URL may be a load balancer |
| 1 stream in 80 paused for over 30 s | Three hedges fit in the time left, and a third of them reach the frozen node | A resume's hedges overlap, so ten fit |
| 200 small prompts at 1 Mbit/s took 65 s instead of 28 | Each waiting prompt was uploaded again every 5 s | No stream is hedged while its URL's probes take 0.5 s longer than its distance explains |

**Rejected.** Recognizing a load balancer by the nodes that answer its probes: one that balances connections sends all probes to one node.

**What failed.** Another tester broke the first version. Hedging every stored call filled a slow link (10 of 280 calls got 408) and took
healthy calls over, which caused false 429s. An absolute limit of 0.5 s disabled the hedges of a distant load balancer, so streams waited 51 s.

**Tests.** The last five of `tests/client/test_hedging.py`.

**Cost.** The chance of a pause of over 30 s is smaller, and not zero: about 1 in 3 to the power of 11 with three nodes.

**Open.** A stored call still waits if its body is large, or if no probe reaches the frozen node (expected failures).

Allowing for distance alone made the burst of small prompts take 62 s again, because all its probes were slow. Slow probes now also need a failed one: 33 s.
A third tester found that a distance of 300 ms counted as a stall, so streams behind two load balancers waited 61 s. The shortest round trip is now subtracted.
The overlapping hedges also left a reference cycle that kept each stream's body, so the proxy grew by 45 MiB in 168 streams of 1 MiB.

# Hedges halved a slow link, and turned a late 429 into 503

**Found by** an independent tester (a model), in the first version of the hedges against a frozen entry node. With no fault, 6 and 8 of 10
prompts of 1.1 MB got 408 over 5 Mbit/s. After a 6 s stall, a key at its limit got 503 instead of 429.

**Cause.** The hedge's timer started with the POST, so from 5 s on a duplicate upload always shared the link with the original. And a
refused hedge still counted as an attempt that may run.

**Fix.** A body over 16 KiB is not sent again for 30 s, the longest that an entry node waits for it. Its resume is hedged by the request's
id, which needs no body. A refusal waits for the open hedge, and counts that one's refusal too.

**Tests.** `test_large_prompt_is_not_uploaded_again_while_it_may_be_in_transit`, `test_resume_of_a_large_prompt_is_hedged_by_its_id` and
`test_late_refusal_of_a_prompt_and_of_its_hedge_stays_429`.

**Cost.** A new large prompt that reaches a frozen node behind a load balancer waits 30 s instead of 5.

**Later.** Another tester found both bugs again in non-streaming calls with `store: false`: 30 of 48 got 408. A large body is now never
hedged there, so it can lose its answer to a frozen node as in 0.5.0 (an expected failure in `tests/client/test_hedging.py`), and a refused
hedge is counted. [frozen-node-behind-balancers.md](frozen-node-behind-balancers.md) has the remaining cases.

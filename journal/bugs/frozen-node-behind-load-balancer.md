# Behind a load balancer, a frozen entry node cost unstored answers and paused streams

**Found by** independent testers (models). With one of three nodes frozen, 3 of 9 non-streaming calls with
`store: false` got 404 behind HAProxy, and streams paused for 72 s behind nginx.

**Cause.** The other nodes answered the probes, so the client kept waiting. Another node finished the request, and
erased it 60 s later.

**Fix.** The client sends duplicates with the same idempotency key, and keeps the first success: every 15 s for a
non-streaming call with `store: false`, and every 5 s for a stream's POST without a response if it has a single URL.

**Rejected.** Ending the first attempt would starve a prompt whose upload or parsing is slow. A duplicate that stays
open would double the computation of every long call. Hedging stored calls would add that load where no answer is at
risk, and hedging streams with several URLs would add it to saturated nodes, where the probes already work.

**Test.** `test_unstored_answer_is_fetched_past_a_frozen_node_behind_a_load_balancer` and
`test_stream_passes_a_frozen_node_behind_a_load_balancer` in `tests/client/test_hedging.py`.

**Cost.** An unstored call uploads its body every 15 s. Behind a load balancer, a second node then computes it for 5 s.
A duplicate whose upload and parsing take over 5 s does not help, and neither does one if `retention_s` is under 15 s.

# After a key rotation, a short stall turned accepted calls into 401

**Found by** an independent tester (a model). After their key was removed, a stall of 1 s gave 3 of 9 accepted
non-streaming calls through the proxy a 401 with no `X-Request-May-Exist`.

**Cause.** The client closed the only authenticated connection as soon as it suspected the node.

**Fix.** That attempt stays open, and the first success is used. After a 401, the call waits for it. It is closed once
the next attempt has lasted 1 s and its node has answered a probe, because two nodes with a client each both compute the
request. Every error but an outcome or a tombstone has `X-Request-May-Exist` while an attempt is undecided.

**Test.** `test_stalled_node_answers_after_another_has_refused_the_api_key` and
`test_refused_api_key_does_not_rule_out_an_earlier_attempt` in `tests/client/test_hedging.py`.

**Cost.** Two tasks for each non-streaming prompt, and about 1 s of duplicate computation after a stall. If the node
stays frozen, the 401 comes only after the resume timeout.

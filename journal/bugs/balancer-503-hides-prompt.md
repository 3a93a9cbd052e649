# A load balancer's 503 passed for a refusal

**Found by** an independent tester (a model). HAProxy repeated a prompt to a killed entry node and answered 503. The proxy passed that on
without `X-Request-May-Exist`, and 18 prompts ran 23 times.

**Cause.** Only 502 and 504 counted as interruptions. Any other status proved that the prompt would not run, whoever had written it.

**Fix.** A 503 without an entry node's error code is an interruption, so the prompt is repeated with its key.

**Test.** `test_503_of_a_load_balancer_does_not_rule_out_an_acceptance`. Two mocks of entry nodes answered 503 with no body, which no
entry node does, and now have one.

**Cost.** Behind a load balancer that has no server left, a call ends after 120 s instead of at once, as it does for a 502.

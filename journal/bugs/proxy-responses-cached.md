# A cache before the proxy served answers to other keys

**Found by** an independent tester (a model). With nginx's cache in front of `stagewire proxy`, a stored response was served without a
key, and after its DELETE.

**Cause.** Each route set `Cache-Control: no-store` itself. The proxy did not forward it, and errors and the cluster's routes lacked it.

**Fix.** The listener, which entry nodes and the proxy share, sets it on every response that has no such header.

**Test.** `test_no_response_of_the_api_may_be_cached`.

**Cost.** None.

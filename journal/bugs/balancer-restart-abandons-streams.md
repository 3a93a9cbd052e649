# A restart of a load balancer abandoned running streams

**Found by** an independent tester (a model). One key had 200 streams on each entry node. After a 1 s restart of the load balancer, 219 of
600 ended with `abandoned` while the proxy was resuming them.

**Cause.** One new prompt ended the whole excess over a user's 128 requests without a client, however recently their clients had left.

**Fix.** A request is spared for 10 s, and a new prompt replaces at most one of its user's. The count then cannot grow beyond the user's
peak of concurrent streams plus 10 s of new ones, and the node's limit of 512 still applies.

**Test.** `test_clients_that_lose_their_connections_together_can_resume`. The tests of `test_abandonment.py` and `test_failure_counter.py` set the limit to 1, and now
also set the 10 s to 0.

**Cost.** A user who closes streams quickly keeps more than 128 for 10 s. After an outage of over 10 s, each new prompt that overtakes the
resumes of such a user still ends one stream.

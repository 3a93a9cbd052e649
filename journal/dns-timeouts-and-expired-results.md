# DNS timeouts delayed a replacement, and an expired result killed one

**Found by.** An independent tester (a model).

**Symptom.** With 16 lost names timing out, a replacement was ready after 69 to 81 s. A replacement that kept its
predecessor's name at a new IP address was declared dead repeatedly.

**Cause.** All lookups shared a pool of four threads. A message went to an expired address, and the answer of another
node there counted as proof of a death.

**Fix.** Each lookup has its own daemon thread, and the replacement is ready after 1 s. For a DNS name, only a process
that advertises that name proves a death, over UDP or TCP. A datagram that went to an expired address is sent again if
the refresh adds another. A backoff for failed names was not added, because it would delay a replacement that reuses
one.

**Tests.** tests/transport/test_dns.py, and `test_expired_dns_result_that_leads_to_another_node_proves_no_death`.

**Cost.** A thread for each lookup in progress. If a node's successor at the same IP address has another name, the death
takes the usual timeout.

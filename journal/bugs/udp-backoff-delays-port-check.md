# A node without UDP ignored a peer's connection timeouts for up to 5 minutes

**Found by** the project's own records: the convergence test, run with 200 further seeds.

**Symptom.** In the simulator, a peer whose new connections to a `TCP only` node were dropped could send it nothing for
minutes (seed 182).

**Cause.** The node repeats its check of UDP at intervals that grow to 5 minutes. The check that a peer's timeout requests,
which also opens the link that replaces the connection, waited for the same time.

**Fix.** A requested check starts within 5 s, as on a `direct` node.

**Test.** `test_backoff_of_udp_checks_does_not_delay_the_check_after_a_connection_timeout` in
`tests/networks/test_site_filters.py`. Not shown on real processes.

**Cost.** One check for each reported timeout, as on a `direct` node.

# `status` printed entry URLs that refused connections

- **Found by:** An independent tester (a model).
- **Symptom:** It happened with `--http [::]:PORT` beside an IPv4 `--listen`, and the reverse.
- **Cause:** The URL of a wildcard took the advertised host, whatever its address family.
- **Fix:** Such a node publishes no URL.
- **Test:** `test_wildcard_of_another_address_family_publishes_no_url`
- **Cost:** None.
- **Rejected:** A dual-stack socket, which would open existing deployments to IPv4 clients.

# `stagewire drain` with a name of several nodes drained a random one

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** With the DNS name that `--seeds` uses for all entry nodes, one of them drained, and the command exited with 0.
- **Cause:** A connection tries a name's addresses in random order.
- **Fix:** The command first connects to each address, and refuses if different nodes answer. It counts nodes, because one
  host may have several addresses, as `localhost` does. So a shared name with only one running node drains that node.
- **Test:** `tests/cli/test_drain_dns_name.py`
- **Cost:** An address of the name that does not answer delays the drain by up to 5 s.

# SIGHUP froze a node whose key file blocks

**Found by** an independent tester (a model). With a named pipe as the cluster key file, SIGHUP stopped `/live`, prompts and SIGTERM.

**Cause.** The cluster keys and the certificate were read on the event loop. A blocked API key file disabled every later reload.

**Fix.** `cli/secret_reload.py` reads each secret on its own daemon thread. After 5 s it reports a failed reload and goes on to the
next secret. A late result still applies unless a newer reload has started, so a slow read is never lost.

**Test.** `cli/test_blocked_reload.py`.

**Cost.** One blocked thread for each SIGHUP while the file blocks.

# Streams starved on an entry node that reached only one other

- **Found by:** An independent tester (a model).
- **Symptom:** An entry node lost its links to the stages and to one of two peers. Five of its six streams stopped, and ended with
  `stage_unavailable` beside a healthy pipeline.
- **Cause:** The unreachable peer took the requests over. The third node forwarded that driver's tokens to the clients' node, but not
  the clients' presence to the driver, which therefore ran only the oldest request.
- **Fix:** A holder that forwards tokens also forwards the heartbeats that report a client.
- **Test:** `test_streams_keep_their_priority_behind_one_working_link`. Of 64 random sets of cut links, 30 failed before, and none after.
- **Cost:** One more message for each such stream and heartbeat.

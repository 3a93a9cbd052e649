# Disconnecting and resuming lifted a key's limits

- **Found by:** An independent tester (a model).
- **Symptom:** A key with `max_streams = 2` completed 40 concurrent streams, and one with 1,000 tokens per minute got
  12,800 tokens in 14 s. On real processes they now get 4 streams, and under 2,000 tokens.
- **Cause:** A request without a client holds neither a stream nor its unused tokens, and a resume is never refused.
  The only bound on such requests was 128 for each `user`, which the caller chooses.
- **Fix:** All unfinished requests of a name must fit within twice its limits, over all entry nodes. An accepted
  submission ends the oldest ones without a client with `abandoned`. Those that were taken over in the last 120 s are
  exempt but counted, because a client can cause a takeover by resuming on another node. That node reports it at once.
- **Later:** They end [in the order in which their clients left](abandoned-during-a-reconnect.md).
- **Test:** `test_requests_without_a_client_stay_within_the_token_burst` and the tests after it, and
  `test_resumes_get_at_most_twice_the_stream_limit`
- **Cost:** A request without a client can end with `abandoned`, but only where 0.3.0 refused the new one. After the loss
  of an entry node, a key's closed streams can block it for up to 120 s. Usage reports list these requests.
- **Rejected:** Counting closed streams, which blocks an editor that closes one at each keystroke. A factor of one,
  which fails a busy key's request after a brief loss of its connection. Pausing a resume beyond the limit, which
  misses the 30 s to resume.
- **Wrong guess:** The first fix only lowered the priority of resumes beyond twice the limit. That bounded nothing on a
  cluster with spare capacity, and has been removed.

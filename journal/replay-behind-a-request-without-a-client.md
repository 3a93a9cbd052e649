# A stream's replay waited behind that of a request without a client (partly open)

- **Found by:** The project's own records. Reproduced on real processes.
- **Symptom:** Beside the oldest request without a client, a stream resumed either 9 to 15 s or 31 to 38 s after its
  pipeline.
- **Cause:** Replays ran in the order of their latest tokens, so either request came first by chance.
- **Fix:** A replay without a client is due when its attempt opens, as a short prompt is. It overtakes no other replay, and
  later prompts cannot starve it.
- **Test:** `test_replay_without_a_client_follows_that_of_a_stream`
- **Cost:** If its client returns during that attempt, the replay keeps its position in the queue.
- **Wrong guess:** That [the narrower preemption](refusals-after-a-large-request-lost-its-client.md) had caused it. The runs
  before and after that change had the same preemptions, and differed only in the order of the replays.
- **What remains:** The oldest request without a client [must advance](detached-requests-starved.md), and its blocks can
  evict a stream's copy (`test_stream_beside_the_oldest_request_without_a_client_resumes_in_time`, expected to fail). Two
  requests of 65 blocks leave 1 of 131 for copies. It could instead wait until the streams have ended, which takes minutes
  for long ones. Admission would have to refuse prompts for all of that time, with no fault, or it would never start.

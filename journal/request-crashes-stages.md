# A request that crashed its stage was retried on every pipeline

- **Found by:** An independent tester (a model).
- **Symptom:** One request ended 8 of 8 stage nodes, and each one that restarted.
- **Cause:** Only a live stage could report a failure. A lost pipeline counted against no request.
- **Fix:** A loss counts as a crash if every stage had opened the attempt, and exactly one member has gone 4 s later.
  Crashes accumulate only at one position and without a new token. After two, a retry waits for that result, and stage 0
  runs one such request at a time, so requests that shared the first two crashes get a token and are cleared. The fourth
  ends the request. The count is in the checkpoint. An exception while a stage opens a sequence or frees its cache, or
  while an entry node delivers a token, now ends at most that request, as does an attempt that no frame could carry.
- **Test:** `tests/pipeline/test_request_faults.py`
- **Cost:** A stream that loses two pipelines between two tokens, each after it was opened there, pauses for 4 s.
- **Rejected:** Counting every loss without a token. A long prompt would fail after a few ordinary losses, and so would
  a stream that tries several pipelines of a lost site.
- **What remains:** Such a request still ends four processes, or five if its entry node dies meanwhile. With up to four
  pipelines, that can be all of them: `test_request_that_crashes_stages_leaves_one_pipeline_intact` (xfail).
- **Also rejected:** Withholding the last usable pipeline. After two confirmed crashes, that saved one of three or four
  pipelines, and after three, one of four. Each rule also stalled an ordinary prompt that had lost the other pipelines
  (`test_prompt_that_lost_all_other_pipelines_at_one_position_runs_on_the_last`), because the entry node observes the same
  events in both cases. With two pipelines, the retry that ends the last one is every request's first failover.
- **Why no rule has both:** A SIGKILL for lack of memory, which a request can cause, and an operator's SIGKILL give every
  other node the same messages. With P pipelines, a request that has lost P - 1 must run on the last within 30 s if it is
  innocent, and must not if it is fatal. Likewise, any limit of K crashes fails an innocent request after K such losses. The
  [order of retries](crash-retries-starve-others.md) limits the harm to other requests.

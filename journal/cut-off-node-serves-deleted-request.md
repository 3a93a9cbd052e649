# A cut-off entry node served a deleted request

- **Found by:** The project's own records.
- **Symptom:** After `deleted: true`, a node that reached no peer still returned the text.
- **Cause:** A lookup answered from whichever replies it had.
- **Fix:** A lookup that only one store answers, while two others are missing, gives 503. The resume of an unfinished
  request is exempt for 2 s after the node last answered a peer's sync, because a DELETE waits that long for it.
- **Test:** `test_cut_off_node_does_not_serve_a_deleted_request`
- **Cost:** The last of three entry nodes finishes its attached streams, but answers no reads or later resumes until a
  second one runs. It cannot tell two dead peers from two that acknowledged a DELETE.

An independent tester (a model) showed that a sync which had waited during a pause renewed that exemption. After a lapse,
it now returns only once the node has read its peers' feeds:
`test_driver_that_returns_from_a_pause_over_relay_links_resumes_no_deleted_request`.
With one blocked link, a second peer renewed it too. An inconclusive resume now first waits two round trips:
`test_resume_waits_for_a_distant_holder_that_confirmed_a_delete_behind_a_blocked_link`.

# A resume behind a blocked link streamed a deleted request

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** The link between the driver and the node that took a DELETE was blocked. During 0.5 s of packet loss to the third
  node, 5 of 5 resumes on the driver streamed the deleted text.
- **Cause:** A resume may overlook late stores while a delete would wait for its node. Any peer's sync renewed that lease,
  although only the peer that sent it would wait.
- **Fix:** The lease needs a recent sync from every peer.
- **Test:** `test_syncs_with_one_peer_do_not_let_a_resume_overlook_the_delete_of_another`
- **Cost:** From 2 s after a peer falls silent until it is declared dead, a resume waits for the other stores' replies.

# A commit on the Hub split the cluster

- **Found by:** The project's own records.
- **Symptom:** Without `model.revision`, later nodes had another fingerprint. They could not join, or read stored
  answers.
- **Cause:** Each start resolved `main` anew.
- **Fix:** A cache keeps its commit. Nodes publish theirs, and a new node restarts with the one that most nodes
  run. Preferring the oldest was rejected, because one stale cache would have restarted a whole cluster. A fingerprint
  of the contents would have changed every existing one.
- **Wrong guess:** At first only entry nodes published a commit, that of `[model]`. An independent tester (a model) found
  that a restarted stage of `[previous_model]` then left its pipeline, and that entry nodes never followed the stages.
- **Test:** `tests/scenarios/test_hub_commit.py`, `tests/model/test_commit_selection.py`
- **Cost:** Such a node starts twice. Following the branch needs `revision = "main"`.
- **What remains:** This release keeps the fingerprints of 0.3.0. One that changes a fingerprint would still fail
  unfinished requests, because a request runs only under the one that accepted it. No fix is possible without the old
  code: another fingerprint may select other tokens, and a client may hold tokens that the log lacks, so a continuation
  could mix two answers. See `test_request_has_its_whole_answer_after_a_fingerprint_change` (`xfail`).

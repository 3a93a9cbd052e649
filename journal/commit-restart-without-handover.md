# An entry node cut its streams when it restarted for a commit

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** A new entry node served `[model]` while it fetched the cluster's commit of `[previous_model]`. It then restarted
  as after a crash, so a client that cannot resume lost its stream.
- **Cause:** The restart assumed that a node with the wrong commit serves nothing, which holds only for a node with one model.
- **Fix:** A node with two models first hands over its work, as after SIGTERM. A signal during that cancels the restart.
- **Test:** `tests/scenarios/test_commit_restart.py`
- **Cost:** That restart takes up to 21 s longer.

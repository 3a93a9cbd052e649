# A new entry node had another previous model than its cluster

**Found by.** An independent tester (a model).

**Symptom.** During a model change, after a commit on the Hub, an entry node with an empty cache reported the old model's
pipeline as `other_model`, and stayed unhealthy.

**Cause.** A node followed the cluster's commit only for `[model]`. A `[previous_model]` without `revision` took `main`.

**Fix.** As it joins, an entry node restarts with the commit that most stage nodes of that model run, or else most entry
nodes. It publishes its own only after that. At first it counted itself, and won the tie against a single peer.

**Tests.** tests/scenarios/test_previous_model_commit.py.

**Cost.** One more restart of such a node, and one more tag in its member record.

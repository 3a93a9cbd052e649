# An error of the Hub could end a node

**Found by** a review of the code (a model).

**Cause.** `_adopt_commit` caught only `UsageError`, and its task had become [critical](permanent-task-dies.md).

**Fix.** Every failure to load the cluster's commit is logged as `model_commit_failed`, and treated as a `UsageError` was.

**Test.** `model/test_commit_adoption.py`. **Cost.** None.

# A resume without the digest got 503 for good if `--seeds` listed stages

- **Found by** an independent tester (a model), in the fix of [resume-without-digest](resume-without-digest.md).
- **Symptom.** After two entry nodes were replaced at new addresses, the last replacement refused every such resume.
- **Cause.** Every seed counted as an entry node, so each stage among them looked like one that had no replacement.
- **Fix.** `Discovery` remembers which seeds had another role, and `EntryCensus` leaves those out.
- **Test.** `test_stages_among_the_seeds_do_not_count_as_missing_entry_nodes`.
- **Cost.** None. A seed that has never answered still counts as an entry node, since its role is unknown.

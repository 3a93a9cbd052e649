# A slow stage was never replaced, and a recovered one never used

- **Found by:** An independent tester (a model).
- **Symptom:** With a stage 20 times slower, the spare was idle after 140 s and `status` said healthy. A pipeline that
  had been slow for 20 s got no request 300 s later.
- **Cause:** Nothing compared a stage's speed with that of its peers. Only traffic corrected a pipeline's estimate, and
  a slow estimate attracted none.
- **Fix:** A node that stays 3 times slower than its peers is [named and replaced](slow-nodes.md). Estimates that no
  traffic confirms expire, and idle links are probed again. The case [without a spare](slowdown-without-spare.md) is
  open.
- **Test:** `test_spare_replaces_the_slow_stage_of_the_only_pipeline`,
  `test_slow_stage_without_a_spare_is_named_on_every_entry_node`,
  `test_pipeline_receives_requests_again_after_its_stage_was_slow_for_20_s`

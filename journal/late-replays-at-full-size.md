# Replays and moved prompts missed 30 s at full size (partly open)

- **Found by:** The project's own records.
- **Symptom:** With a third of 480 machines cut off, replays took up to 64 s where the links allowed 31 s. On 496
  machines, two prompts that moved twice had first tokens after 31 and 41 s.
- **Cause:** A queued replay moved only if the median pipeline was faster, and after a mass loss that is late too. A
  moved prompt waited for the KV blocks of a silent stage.
- **Fix:** A late input moves wherever that shortens the longest wait, and the wait for a silent source is bounded.
  Simulated replays still take up to 36 s, and neither change has run at full size. See
  [mass-replay.md](mass-replay.md).
- **Calculation:** Those times count from the cut. The remaining machines form their pipelines about 6 s later, and their
  links then need 17 to 29 s for the lost positions, so no schedule ends before 23 to 35 s. The promise counts 10 s and then
  30 s from the time at which a pipeline is whole. The test fails at 40 s from the cut, which is at least as strict, and
  passes. A larger loss exceeds any limit, because the work grows while the links shrink.
- **Test:** `test_hedge_of_a_long_prompt_does_not_wait_long_for_the_silent_stage`.
  `test_smaller_side_of_a_partition_resumes_as_fast_as_its_links_allow` is expected to fail above 30 s.

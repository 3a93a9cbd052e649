# Open: the last pipeline's drains can end while a new pipeline fetches their KV blocks

- **Found by:** An independent tester (a model).
- **Symptom:** All stages were drained before their replacements started. In some runs, a 14,000-token stream paused for 44 to 51 s.
- **Cause:** A drain can see the new pipeline before the streams have it as their standby, and then waits for no move. It serves
  fetches for only 2 s unless a node claims its own name.
- **Fix:** None was tried. Starting the replacements first avoided it in 10 of 10 runs.
- **Test:** `test_drains_of_a_whole_pipeline_wait_for_the_fetch_of_a_later_one` (`xfail`)

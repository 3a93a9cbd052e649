# KV rows of 2 MiB failed the stage actor at each copy

- **Found by:** An independent tester (a model).
- **Symptom:** 12 `actor_failed` events, and 65 of 200 tokens in 75 s.
- **Cause:** A block of 16 rows was one frame, and exceeded 32 MiB. The rows of incomplete blocks had no bound either.
- **Fix:** The bulk channel splits a KV payload into fragments of 4 MiB. A message of rows ends at about 512 KiB.
- **Test:** `test_block_above_the_frame_limit_is_copied`, `test_rows_of_many_streams_are_split_into_several_frames`
- **Cost:** The receiver copies a block of over 4 MiB once more.
- **A change to the test:** With passes of 5 ms, it saw no copy on two of four seeds. Its request then lasts 0.14 s, and a
  finished request cancels its pending copies, which is the probable cause. Passes now take 100 ms, and all four pass.

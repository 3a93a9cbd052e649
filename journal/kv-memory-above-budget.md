# A stage could use more memory than its budget and its machine

- **Found by:** An independent tester (a model).
- **Symptom:** A default budget of 252 GiB on a machine with 126 GiB, and 1,194 MiB resident under a budget of 128 MiB.
- **Cause:** The default was raised to one whole context with no upper bound. The block pool kept 64 free blocks of any
  size.
- **Fix:** A stage exits with code 2 if one context needs over half of its memory and no budget is set. The pool's
  reserve is at most 16 MiB. The second case now peaks at 133 MiB.
- **Test:** `test_default_budget_is_at_most_half_of_the_memory`, `test_reserve_is_bounded_in_bytes`
- **Cost:** With blocks of over 256 KiB, more page faults occur on the event loop.

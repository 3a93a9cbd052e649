# Ordinary grammars waited for expensive replays

- **Found by:** An independent tester (a model).
- **Symptom:** After the loss of a last stage, a stream with a small schema waited 8.1 s for four expensive ones. It now
  waits 2.2 s (one run each, on a loaded machine).
- **Cause:** Replays ran to their end on one thread, also after a cancellation.
- **Fix:** A replay queues again after 50 ms of CPU time, and a cancellation ends it there.
- **Test:** `test_replay_does_not_wait_for_a_long_one_which_ends_when_it_is_cancelled`
- **Cost:** Expensive replays end together, and not one after another.

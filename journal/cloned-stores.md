# Cloned data directories joined unnoticed

- **Found by:** An independent tester (a model).
- **Symptom:** With nodes that started from snapshots of running ones, answered requests got 404.
- **Cause:** Two processes answered under one store id.
- **Fix:** A node calls every live process with its store id, and exits with code 2 if one answers that started earlier.
- **Test:** `test_later_of_two_processes_with_one_store_id_fails`
- **Cost:** None.
- **Wrong guess:** At first the wall clocks decided which had started earlier, so a clone with a slow clock won. Uptimes
  now decide.

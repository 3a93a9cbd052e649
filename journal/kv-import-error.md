# An error while storing a KV copy ended the node

- **Found by:** An independent tester (a model).
- **Symptom:** A `MemoryError` in `import_block` restarted the stage actor until the node exited.
- **Cause:** Nothing caught it. A first fix caught only `MemoryError`, although a custom backend can raise anything.
- **Fix:** Any exception drops the copy and logs `model_failed`.
- **Test:** `test_memory_error_while_storing_a_copy_drops_only_that_copy`,
  `test_backend_error_outside_a_pass_fails_no_actor`
- **Cost:** A dropped copy costs a replay after a fault.

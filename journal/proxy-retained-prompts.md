# The proxy kept the prompts of moved streams

- **Found by:** An independent tester (a model).
- **Symptom:** Its memory grew with each freeze of an entry node.
- **Cause:** aiohttp raises one module-level exception in each reader of a closed response. Its traceback kept the
  stream, with its body and key.
- **Fix:** The handlers clear the traceback, and a stream drops its body once it has a request id.
- **Test:** `test_stream_that_left_a_silent_node_is_freed`
- **Cost:** None.

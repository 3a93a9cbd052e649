# Each token before a response's first item repeated the tools

- **Found by:** An independent tester (a model).
- **Symptom:** With 2 KB of tools, 1,500 leading spaces took 3.9 MB, and tools may have 256 KiB.
- **Cause:** Each such token is a `response.in_progress` event, which had all echoed fields.
- **Fix:** In those events, the large fields have their defaults. The same stream takes 0.8 MB.
- **Test:** `test_token_before_the_first_item_does_not_repeat_the_tools`
- **Cost:** Only the opening and final events have the request's `instructions`, `tools`, `tool_choice` and `text`.

# Withheld text was assigned to the wrong token

- **Found by:** An independent tester (a model).
- **Symptom:** Text before a call vanished if it began a stop string. `text_offset` lagged, and content had the logprobs
  of `<think>`.
- **Cause:** The parser knew only when text was released, and not which token it came from.
- **Fix:** It now has each token's offsets, from which it derives the markers, the content's tokens and `text_offset`.
  The test found the same fault in `reasoning_tokens`.
- **Test:** `tests/api/test_withheld_text.py`
- **Cost:** A response sends a withheld token's logprobs with its text. `reasoning_tokens` counts both markers.

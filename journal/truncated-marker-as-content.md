# Truncated markup became content

- **Found by:** An independent tester (a model).
- **Symptom:** With `stop: "ol_"`, the content was `<to`. A required call that ended inside its header returned the
  header as content.
- **Cause:** The parser recognized only whole markers and headers, and released the rest as text.
- **Fix:** A marker that a stop string cuts still begins its section. A request records that it requires a call. Without
  that requirement, the start of an unmarked header may be ordinary JSON, and stays content.
- **Test:** `test_marker_that_a_stop_string_truncates_is_not_text`,
  `test_truncated_header_of_a_required_call_is_not_content`
- **Cost:** One optional stored field.

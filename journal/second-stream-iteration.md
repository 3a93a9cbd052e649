# `AsyncClient` dropped tokens in a second iteration

- **Found by:** An independent tester (a model).
- **Symptom:** After a `break`, `read_text()` lacked the rest of the last network read, with no error.
- **Cause:** The unread tokens were a local variable of the abandoned generator. `EventStream` had the same form.
- **Fix:** Both streams are their own iterators, and keep the unread items.
- **Test:** `test_second_iteration_continues_after_the_first`
- **Cost:** None.

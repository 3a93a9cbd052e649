# Open: a prompt that got 429 through the proxy can still run

- **Found by:** An independent tester (a model).
- **Symptom:** With one entry node frozen for 2 s, 8 of 24 refused prompts were stored and completed.
- **Cause:** The prompt was already in the frozen node's socket when the proxy tried the next node. The first then accepted it.
- **Fix:** None was tried. Checking for a closed connection would leave the case of a node that freezes after the check.
- **Test:** `test_prompt_whose_connection_closed_before_it_was_read_is_not_accepted` (`xfail`)

# Wrong exits of `chat` and `demo`

- **Found by:** An independent tester (a model).
- **Symptom:** `chat` exited 2 after a failure at run time, and blamed the prompt for an output encoding error. `demo`
  ended in a traceback with a small context.
- **Cause:** `chat` made every client error a usage error. `demo` always asked for 120 tokens.
- **Fix:** `chat` exits 2 only for a refusal of its input, and escapes what the locale lacks. `demo` parses its prompts
  first, and fits its answers into the context.
- **Test:** tests/cli/test_exit_codes.py
- **Cost:** None.

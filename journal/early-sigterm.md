# SIGTERM in a node's first 0.3 s did not exit with 0

- **Found by:** An independent tester (a model).
- **Symptom:** The process ended by the signal.
- **Cause:** The handler was installed only once the event loop ran.
- **Fix:** A handler that exits with 0 is installed before the node's imports. Only the interpreter's own start remains
  uncovered.
- **Test:** tests/cli/test_early_signal.py
- **Cost:** None.

An independent tester (a model) found that SIGINT still exited with 130 there. It now has the same handler and test.

# The proxy's first DELETE after an outage got 404 for what it had deleted

- **Found by:** An independent tester (a model), in the fix for a refusal beside a silent entry node.
- **Symptom:** A node executed the DELETE, but its response was lost. The retry's 404 reached the caller.
- **Cause:** A cancelled attempt on a node that had been unreachable no longer counted as having had an effect.
- **Fix:** That exception applies only to generations.
- **Test:** `test_delete_succeeds_after_a_cancelled_attempt_on_a_node_that_was_unreachable`
- **Cost:** None.

# Nesting just under the recursion limit

- **Found by:** An independent tester (a model).
- **Symptom:** A response with tool parameters 977 to 983 levels deep was accepted, and then got 500 or a reset.
- **Cause:** The only limit was `RecursionError` in the parser's thread, whose stack is shallower than the event loop's.
- **Fix:** Object parameters have a limit of 512 levels, which is measured without recursion.
- **Test:** `test_echoed_parameter_has_a_depth_limit`
- **Cost:** None.

# A request was accepted for a model that had drained while its schema compiled

- **Found by:** An independent tester (a model).
- **Symptom:** A request with a schema arrived 0.1 s before the drain of its model's last pipeline. The drain ended after 1.4 s,
  and the request was then accepted, and failed with `stage_unavailable`.
- **Cause:** Its model was chosen before the parser and the compiler, which can take longer than the drain's quiet period of 1 s.
- **Fix:** The choice is checked again afterwards. If that model has retired, the request uses the other one or gets 503.
- **Test:** `test_model_that_retires_while_a_body_is_parsed_does_not_get_it`
- **Cost:** Such a request is parsed twice.

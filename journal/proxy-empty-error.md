# The proxy ended a stream with an empty error

- **Found by:** An independent tester (a model).
- **Symptom:** A resume that got 401 gave an error frame with no code and no message.
- **Cause:** The forwarded error kept only its body.
- **Fix:** It keeps the code and the message. A Responses stream gets that API's `error` event.
- **Test:** `test_refused_resume_ends_the_stream_with_the_refusal`
- **Cost:** None.

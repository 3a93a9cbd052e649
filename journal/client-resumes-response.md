# `resume_stream` yielded no text for a response

- **Found by:** An independent tester (a model).
- **Symptom:** It gave empty pieces, and then `ProtocolError`.
- **Cause:** The client decoded only completion chunks.
- **Fix:** It also decodes the text, the usage and the status of Responses events.
- **Test:** `test_client_resumes_a_response`
- **Cost:** None.

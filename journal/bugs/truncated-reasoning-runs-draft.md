# A call that the reasoning only quoted was returned as a call

- **Found by:** An independent tester (a model). Release 0.5.0 has it too.
- **Symptom:** If `max_tokens` ended the output between such a call and the answer, the client got the call, and the rest of the
  reasoning as content. OpenAI's Agents SDK executed a removal that the model had rejected.
- **Cause:** The parser took the missing answer for the model's decision, whatever had ended the output.
- **Fix:** Only an end of sequence accepts the draft. After the token limit, a stop string, a cancellation or an error, it is
  reasoning. The parser derives that from the stored outcome and tokens, so a stream and a stored result agree.
- **Earlier answers:** The rule is a field of the stored `OutputSyntax`. A request of an earlier release keeps the items that it
  streamed, because its client may refer to their ids.
- **Test:** `tests/model/llama/test_truncated_reasoning.py`
- **Cost:** A model that omits `</think>` and reaches `max_tokens` before its end of sequence returns no call, even a complete
  one. With the stop string `</think>`, no call is returned.

# Some tokenizer files gave another prompt than transformers

- **Found by:** An independent tester (a model).
- **Symptom:** Five layouts silently lost a template or a control token.
- **Cause:** `added_tokens.json`, further special tokens and the `tool_use` template's file were not read, and two files
  had the wrong precedence.
- **Fix:** They are read with transformers' precedence. The fingerprint is unchanged, because a request stores its
  prompt as token ids.
- **Test:** `tests/model/llama/test_tokenizer_files.py`
- **Cost:** In such a checkpoint, a stored answer that contains a newly recognized token is decoded with it.

# A token that was declared twice gave another prompt than transformers

- **Found by:** A comparison with transformers on 1,200 random layouts of a tokenizer's files. 45 differed, and now none.
- **Symptom:** Spaces beside a special token were stripped or kept wrongly, if `tokenizer.json` lacks that token and the
  other files declare it twice with different options, as `eos_token` and `pad_token`.
- **Cause:** The first declaration applied. In transformers, the last distinct one does.
- **Fix:** The same precedence. Stored requests keep their token ids, so the fingerprint is unchanged.
- **Test:** `test_token_that_another_file_declares`
- **Cost:** None.

# A GGUF model got other prompt tokens than it should

**Found by** an independent tester (a model).

**How it showed.** A chat had no BOS unless its template wrote one. SentencePiece added no space after a control token.
Runs of 18 to 41 spaces were split wrongly. A completion ran past `<|endoftext|>`. All had status 200, and `reference`
shares the code.

**Causes and fixes,** in `gguf/tokenizer.py`:

- `add_bos_token` was only in the post-processor, which a chat does not use. The translated configuration now names the
  id, and a chat that does not begin with it gets it.
- The prefix scheme was `first`. It is `always`, or the file's `metaspace.prepend_scheme` if it has one.
- SentencePiece merges the leftmost of the pairs with equal scores, but the tokenizers library needs one rank for each
  merge. Ties went by the id of the left part. They now go to the longer left part, so a run grows from its left.
- A file whose scores are all equal is ordered by id, with the runs of spaces last.
- The end tokens include the added tokens that llama.cpp recognizes by their text. An ordinary token, such as Qwen's
  `</s>`, never ends a sequence.

Twins: the default ids of SentencePiece's BOS, EOS and unknown token were missing, `normalizer.nfc` was ignored, and so
was any unknown `tokenizer.ggml.*` key, which is now refused.

**Comparison.** 1,000 generated texts with indentation and several scripts, 500 more with control tokens, and 40 Python
files. The cells count the texts that differ.

| Vocabulary | sentencepiece or `tokenizer.json` | llama.cpp b9222 |
|---|---|---|
| Mistral v1 and v3 | 0 of 1,040 | 0 of 1,540 |
| Mistral v1, all scores -1000 | 0 of 1,040 | Not run |
| SmolLM2 as `smollm` | 0 of 1,540 | 0 |
| SmolLM2 as `gpt-2`, `refact`, `llama-bpe`, `glm4` | | 0 |
| SmolLM2 as `qwen2` | | 332. The shortest has a combining accent: Qwen's tokenizer applies NFC, and llama.cpp does not. |
| SmolLM2 as `tekken` | | 38. The shortest has a Devanagari mark. Our pattern equals that of Mistral's library. |

**Where the references disagree.**

- Without scores, plain id order equals what transformers 5 builds from `tokenizer.model` (0 of 1,540), but differs from
  sentencepiece on 884 of 1,040 texts. That was the first attempt. The models were trained with sentencepiece, so the
  runs of spaces go last, which differs from that conversion on 1,276 texts.
- If a text, or the text after a control token, begins with a space, llama.cpp and sentencepiece add another, and
  transformers does not. Mistral's templates write that space themselves, so we still follow transformers. The compared
  texts have no such space.

**Test.** `tests/model/llama/test_gguf_tokenizer.py`, with ids that `llama-tokenize` wrote.

**Cost.** A new fingerprint. A file from a source with `legacy: false` that does not record its scheme now gets the space
after a control token, as in llama.cpp.

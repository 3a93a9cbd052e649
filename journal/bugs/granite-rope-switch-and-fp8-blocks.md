# A Granite key was ignored, and the size of FP8 blocks was guessed

- **Found by:** An independent tester (a model), who showed the first and suspected the second. Release 0.5.0 has both.
- **Symptom:** A `granitemoe` GGUF file with `rope.scaling.finetuned = false` ran with rotary embeddings, which llama.cpp then
  disables. Without `weight_block_size`, two scales for 192 rows were applied to 96 rows each, although the usual block has 128.
- **Cause:** The key was ignored for every architecture. A block's size was the quotient of the two shapes, which is wrong if the
  last block is shorter.
- **Fix:** Both are refused by name. An inferred block must span its dimension or be a power of two, because no other power of two
  then gives the same count.
- **Rejected:** Assuming 128, as transformers does. The model's output would change under its old fingerprint.
- **Test:** `test_gguf_content_that_would_be_ignored_is_refused`, `test_fp8_blocks_of_an_ambiguous_size_are_refused`
- **Cost:** A checkpoint whose blocks really have a size such as 96 must state it.

# A GGUF file's YaRN factor was misread, and some tensors were ignored

**Found by** an independent tester (a model).

**How it showed.** With `rope.scaling.yarn_attn_factor`, logprobs differed from transformers' by 0.278 on average. A
bias changed nothing unless layer 0 also had `attn_q.bias` or `ffn_up.bias`.

**Cause.** The key was taken for `attention_factor`, but the converter also writes `attn_factor` to it, which
transformers ignores. Biases were inferred from two tensors, and the exemption of unused biases, which is right for
safetensors, applied to GGUF too.

**Fix.** The key is refused: ignoring it, as llama.cpp does, is wrong for one of its two sources. A bias in any layer
enables biases, and a GGUF file has no exempt tensor, so an architecture without that bias refuses it. Twins, both now
refused: two tensors with one translated name, and a layer beyond `block_count`.

**Test.** `test_single_bias_of_a_gguf_file_is_applied` and `test_gguf_content_that_would_be_ignored_is_refused` in
`tests/model/llama/test_quantized_checkpoints.py`.

**Cost.** A GGUF file with that key, as a conversion of DeepSeek-R1-0528-Qwen3-8B may have, no longer loads.

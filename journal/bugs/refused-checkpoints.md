# A cached GGUF file did not load offline, and FP8 variants were refused

**Found by** an independent tester (a model).

**Cause.** The cache's snapshot was found through `config.json`, which a repository of GGUF files lacks. The FP8 reader
knew neither `activation_scale`, nor scales of the type F8_E8M0, nor the format `naive-quantized`.

**Fix.** The snapshot is found through `refs`. `activation_scale` is ignored like `input_scale`, and the other two are read.

**Test.** `test_gguf_file_that_another_program_has_cached_loads_offline` and
`test_fp8_checkpoint_may_have_exponents_as_scales_and_activation_scales` in
`tests/model/llama/test_quantized_checkpoints.py`.

**Cost.** None.

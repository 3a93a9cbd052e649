# Other models were served as causal Llama

- **Found by:** An independent tester (a model).
- **Symptom:** A classifier, a bidirectional model and one with custom code answered with 200.
- **Cause:** Only `model_type` was read, and unused tensors were ignored.
- **Fix:** `architectures`, `auto_map` and `is_causal` are checked at start, and a stage refuses an unused tensor in its
  layers.
- **Test:** `test_other_model_with_a_supported_model_type_is_refused`,
  `test_layer_with_a_tensor_of_another_architecture_is_refused`
- **Cost:** A plain model with a leftover `auto_map` is refused too.

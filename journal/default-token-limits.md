# Common clients' token limits got 400

- **Found by:** An independent tester (a model).
- **Symptom:** `max_tokens: 4096` was refused for a real model.
- **Cause:** The synthetic model's limit of 512 applied to all.
- **Fix:** See [client-defaults.md](client-defaults.md).
- **Test:** `test_real_model_accepts_any_output_limit_that_fits_its_context`
- **Cost:** A large limit reserves more KV capacity.

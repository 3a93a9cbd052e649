# A stage did not load after the Hub returned

- **Found by:** An independent tester (a model), from the code.
- **Symptom:** After a start without the Hub and without a checksum for `config.json`, every load failed until a restart.
- **Cause:** The first error was stored and raised again.
- **Fix:** Each load verifies `config.json` again. If the content that the process parsed was damaged, it asks for a restart.
- **Test:** `test_config_without_a_checksum_is_verified_when_the_hub_returns`
- **Cost:** None.

# The installation steps did not run as written

- **Found by:** An independent tester (a model).
- **Symptom:** They used `stagewire` before installing it, and the certificate covered one host. Several pages also
  contradicted each other.
- **Cause:** Nobody had run the page.
- **Fix:** The steps are corrected, and a test runs them. The pages now state the 429 during an outage, the 503 for
  unknown ids, every error code and the restart after a drain timeout.
- **Test:** `test_the_installation_steps_and_unit_commands_start_an_https_cluster`
- **Cost:** None.

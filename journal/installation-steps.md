# The installation steps did not run as written

- **Found by:** An independent tester (a model).
- **Symptom:** They used `stagewire` before installing it, and the certificate covered one host.
- **Cause:** The page's test defined `stagewire` as a shell function, and used one host name.
- **Fix:** The steps are corrected, and a test runs them. The units were not started by systemd itself.
- **Test:** `test_the_installation_steps_and_unit_commands_start_an_https_cluster`
- **Cost:** None.

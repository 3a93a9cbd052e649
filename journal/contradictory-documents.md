# The documents contradicted each other and the product

- **Found by:** An independent tester (a model).
- **Symptom:** Twelve statements differed or were missing, such as the 429 during an outage, the 503 for unknown ids, a
  stage's memory and the metrics that the alerts use.
- **Cause:** One fact was stated on several pages, with its conditions on only one.
- **Fix:** The pages were corrected against the code.
- **Test:** None compares the prose. `test_the_installation_steps_and_unit_commands_start_an_https_cluster` runs the
  commands of the operations page.

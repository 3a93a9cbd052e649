# Behind a load balancer, non-streaming requests were not resumed

- **Found by:** An independent tester (a model).
- **Symptom:** With nginx in `--entries`, a killed entry node gave the proxy's client nginx's 502 at once.
- **Cause:** Only a broken connection counted as an interruption.
- **Fix:** So do 502 and 504, which no entry node sends.
- **Test:** `test_generation_survives_the_loss_of_an_entry_node_behind_a_gateway`
- **Cost:** If the load balancer has no entry node at all, a new request fails after 120 s instead of at once.

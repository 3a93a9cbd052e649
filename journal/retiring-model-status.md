# "Healthy" while every prompt got `model_retiring`

- **Found by:** An independent tester (a model).
- **Symptom:** While a drain waited for the last pipeline, `/health` was 200 and `status` had only a notice.
- **Cause:** The health check did not ask the model selector.
- **Fix:** It is a health reason, and an outage with a remedy.
- **Test:** `test_refusing_every_prompt_for_a_retiring_model_is_an_outage`
- **Cost:** Every `/health` fails at once, so a [load balancer](load-balancer-without-a-healthy-node.md) needs a fallback.

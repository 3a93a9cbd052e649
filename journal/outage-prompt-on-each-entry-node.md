# In an outage, each entry node accepted one prompt of any length

- **Found by:** An independent tester (a model).
- **Symptom:** While a stage restarted, five entry nodes each accepted a prompt with 11 s of prefill. The last first token came 57 s after
  the pipeline was ready.
- **Cause:** A node estimated the others' waiting work as a multiple of its own, so an idle one saw no backlog.
- **Fix:** With no pipeline ready, it asks the others for their waiting prompts. Of simultaneous prompts, the earliest counts for the rest.
- **Test:** `test_long_prompts_on_several_entry_nodes_start_in_time_after_an_outage`
- **Cost:** In an outage, a prompt waits one more round trip, or 1 s for a node that has just fallen silent, and more prompts get 429.
  Nodes that cannot reach each other still decide alone.
- **Regression:** A tester (a model) found that a prompt which its own node was about to refuse caused 429s on the others. The local check
  now comes first (`test_prompt_that_its_own_node_refuses_causes_no_refusal_on_another`).

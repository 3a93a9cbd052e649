# A whole but unready second pipeline kept a drain waiting

- **Found by:** The project's own records. Reproduced on real processes.
- **Symptom:** With a blocked link in one of two pipelines and steady load, the drain of a stage of the other still waited after
  60 s. It now ends after 26 s, and no accepted request fails.
- **Cause:** A whole pipeline kept the model open, but only a ready one ended the drain.
- **Fix:** After 22 s the model retires whether or not another pipeline is whole, and only a ready one reopens it early.
- **Test:** `test_drain_ends_under_steady_load_beside_a_whole_pipeline_that_is_not_ready`
- **Cost:** New prompts get 503 from 22 s into such a drain, as they do with no second pipeline.

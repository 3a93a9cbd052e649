# Another model or a retired pipeline caused a false 429 in an outage

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** With no pipeline of its model ready, a prompt of one block got 429: once beside a running stream of the other
  model, and once 70 s after a pipeline with a small KV budget was drained.
- **Cause:** Admission counted the streams of both models as paused, and assumed the worst of all pipelines that it had ever
  seen.
- **Fix:** It considers only the request's model, and forgets a pipeline after others of that model have served for 60 s
  without it. The time of an outage does not count.
- **Test:** `tests/pipeline/test_outage_admission.py`
- **Cost:** In a model change, the new model counts as unmeasured, and so as slow, until one of its pipelines has been
  ready.

# Admitted load still evicted KV copies (partly open)

- **Found by:** The project's own records: 0.3.0 promised a resume from the successor for the whole KV budget, and 0.4.0
  for half of it.
- **Calculation:** A stage with a budget of K blocks stores its own U, and copies of at most K - U. Above U = K / 2, the loss
  of one stage replays 2U - K blocks. That was so in 0.3.0 too ([49 s](kv-copies-unused.md) at 90%), so its table was wrong
  and no load resumes later than it did. The promise holds for every admitted load only if none exceeds half, unless its
  replay is in time. Four kinds did:

| Load | Symptom | Fix |
|---|---|---|
| Requests without a client, whose blocks count as free | Another client's stream resumed 42.9 s after the pipeline, on real processes. Now 13.0 s. | They run only within the limit of admission, and yield to an attempt that would exceed it. |
| Large requests of several pipelines with one standby | A pause of 37 s, in the simulator | A request of over a tenth of the budget has one copy, on a pipeline that is the partner of no other. |
| Prompts accepted during an outage | Their `max_tokens` had no limit. | The same limit applies, for the smallest known pipeline. |
| Long contexts | A replay of 85 s counted as 17 s. | Its estimate includes attention. |

- **Later:** The first fix [was narrowed](refusals-after-a-large-request-lost-its-client.md), and the second
  [extended to unequal sites](large-copies-at-a-small-site.md).
- **Test:** `tests/pipeline/test_kv_capacity.py`
- **Cost:** Near the KV limit, more 429s in an outage and for long contexts, and fewer requests without a client at once.
  A large request has no second copy.
- **What remains:** An idle pipeline accepts one request of over half of the budget, because refusing it would refuse what
  0.3.0 served. Its blocks and their copy do not fit into the only pipeline's memory
  (`test_request_that_fills_the_budget_of_the_only_pipeline_resumes_in_time`, expected to fail). The default budget holds
  two contexts if half of the memory does. Work that cannot be refused can also exceed half: the streams of a lost pipeline,
  and each entry node's oldest request without a client. The copies of smaller requests are spread evenly only on average.

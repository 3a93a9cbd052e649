# Output limits and item references

Its output limits are superseded by [kv-tiers.md](kv-tiers.md).

## Output limits

Continue sends `max_tokens: 4096`, which the synthetic model's limit of 512 refused. A real model now accepts the rest
of its context. A request without a limit keeps 512, because each request reserves KV blocks for its whole limit.

The budget required room for a context plus the output limit, although the context includes the output. That would have
doubled the smallest valid budget, so the term is gone. The default of 16 contexts would have admitted 25 requests of
1,000 + 4,096 tokens at a context of 8,192, with most of the reserved memory never written. It now also has room for the
largest limit of 512 streams, within the same share of the memory. The prefix cache, which does fill, did not grow.

Where memory binds, a large limit still holds room that it may not use: 8 GiB at 100 KB a position are 16 such requests.
Reservations that grow with the output would remove that, but need a preemption when they cannot grow. That was built later,
because the 512 also cut off answers and reasoning without any error, and opencode's `max_tokens: 32000` got 400:

- A missing limit is the rest of the context, and a larger one is lowered. So is one above `model.max_output_tokens`, since
  a 400 would stop opencode in the same way.
- A reservation stays 1,024 tokens ahead of its stream, and a smaller limit is reserved whole, as before. Reserving the limit
  would have admitted one request for each context of the budget. Reserving nothing, as vLLM does, lets admission fill the
  budget, so that every further block preempts.
- Reservations only gate starts. Stage 0 preempts when the filled blocks exceed the budget, so at least one reserve is
  decoded between two such preemptions. Five streams of 4,096 tokens on two pipelines that each hold one computed 2.1 times
  their positions, because they then take turns (`test_streams_that_outgrow_the_budget_finish_in_time_within_it`).

## Item references

The Vercel AI SDK sends an earlier answer as `{"type": "item_reference", "id": ...}`. An error that names `store: false`
would leave the default provider unusable, so the entry node looks the response up, with the caller's key, and puts the
item in the body before parsing it. Ids of structured items were hashes, and now contain the response's id, so no index
is needed. A turn costs one lookup for each earlier answer, 16 at a time.

A repeated POST with an `Idempotency-Key` at first got 400 if a reference had expired since. That is
[fixed](requests-bugs.md#the-retry-of-an-accepted-request-was-refused).

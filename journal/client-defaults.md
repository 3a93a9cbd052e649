# Output limits and item references

## Output limits

Continue sends `max_tokens: 4096`, which the synthetic model's limit of 512 refused. A real model now accepts the rest
of its context. A request without a limit keeps 512, because each request reserves KV blocks for its whole limit.

The budget required room for a context plus the output limit, although the context includes the output. That would have
doubled the smallest valid budget, so the term is gone. The default of 16 contexts would have admitted 25 requests of
1,000 + 4,096 tokens at a context of 8,192, with most of the reserved memory never written. It now also has room for the
largest limit of 512 streams, within the same share of the memory. The prefix cache, which does fill, did not grow.

Where memory binds, a large limit still holds room that it may not use: 8 GiB at 100 KB a position are 16 such requests.
Reservations that grow with the output would remove that, but need a preemption when they cannot grow. That was not built.

## Item references

The Vercel AI SDK sends an earlier answer as `{"type": "item_reference", "id": ...}`. An error that names `store: false`
would leave the default provider unusable, so the entry node looks the response up, with the caller's key, and puts the
item in the body before parsing it. Ids of structured items were hashes, and now contain the response's id, so no index
is needed. A turn costs one lookup for each earlier answer, 16 at a time.

A repeated POST with an `Idempotency-Key` at first got 400 if a reference had expired since. That is
[fixed](accepted-retry-refused.md).

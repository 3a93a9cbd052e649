# One closed long prompt made a pipeline refuse every prompt while one stream lasted

**Found by** an independent tester (a model), as a regression from [the fix of paused
streams](detached-prompt-stops-streams.md). Interactive prompts of 5 tokens got 429 from 15 s until the run ended at
160 s. The stream paused for up to 20 s at a time.

**Cause.** The reservation of the oldest request without a client counted against every prompt. Its turns ended after
10 s, and the stream's replay evicted their work. So the turns only halved the stream's rate and prolonged the refusals.

**Fix.** A detached attempt no longer preempts an attempt with a client, which deletes `list_victims_of_detached`. It
waits until the streams that do not fit have ended. Meanwhile, interactive and default prompts backfill its reservation,
as in a batch scheduler: a prompt ignores the reservation if it fits beside it, or if its `max_tokens` is at most half of
the longest remaining output of a blocking stream. The half makes the series of such prompts finite. A stream that fitted
at first and then grew still counts against the spare blocks, so that such streams cannot replace each other forever.

Rejected without a trial: a reservation that refuses only batch prompts, because the request would never end under
steady load; and abandoning it after a timeout, because its client may return for the answer.

**Test.** `test_oldest_detached_prompt_refuses_no_prompt_that_does_not_delay_it` in
`tests/pipeline/test_detached_prompts.py`.

**Cost.** One field in `PipelineStatus`. The detached request makes no progress while a blocking stream runs, even if a
KV disk would have kept the work of its turns. A prompt that is both too large to fit beside it and too long to backfill
is still refused until it has ended.

**Later.** Another tester showed that streams which block the reservation only together allowed no backfill. The limit now comes from the
output after which the remaining streams fit: `test_streams_that_block_a_reservation_only_together_allow_a_backfill`.

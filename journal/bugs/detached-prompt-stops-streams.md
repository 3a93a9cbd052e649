# A long prompt whose client had left stopped streams for two minutes

**Found by** an independent tester (a model). Three interactive streams paused for 121 s on a healthy cluster.

**Cause.** After 10 s, the oldest request without a client stops being preemptible, so that it reaches an outcome. Stage
0 then took it for a batch request with a client, whose turn lasts for its whole prefill and up to twice as long again.

**Fix.** Stage 0 now knows that an attempt is detached. Such an attempt yields, even during its prefill, to one with a
client that has waited 10 s or would be late, and then waits 10 s for its next turn. It still reaches an outcome if
every turn's blocks are evicted: its reservation limits admission, so the streams that do not fit beside it run out.

Rejected without a trial: never letting it preempt. Its reservation would then refuse prompts for as long as the longest
stream runs, while it makes no progress.

**Test.** `test_detached_prompt_pauses_streams_briefly_and_completes_under_steady_load` in
`tests/pipeline/test_detached_prompts.py`.

**Cost.** One field each in `OpenAttempt` and `Credits`. The detached request ends later, so prompts that do not fit
beside it are refused for longer. Streams still pause for about 10 s at a time.

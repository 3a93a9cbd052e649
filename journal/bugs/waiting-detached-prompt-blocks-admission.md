# A closed long prompt that waited for KV blocks made an idle pipeline refuse every prompt

**Found by** an independent tester (a model). Interactive prompts of 5 tokens got 429 for over 90 s.

**Cause.** Stage 0 reported the waiting attempt's whole prefill. Admission first protected its deadline, although no
token was due, and later counted it as a queue, although it did not run.

**Fix.** A detached attempt that waits for KV blocks counts as no backlog, and admission protects the deadline of no
detached attempt. Its input joins the queue when it gets its blocks. With its old deadline, it would overtake the prompts
that were admitted meanwhile.

**Test.** `test_detached_prompt_that_waits_for_kv_blocks_delays_and_refuses_no_prompt` in
`tests/pipeline/test_detached_prompts.py`.

**Cost.** One field in `Prefill`. A detached prompt can be overtaken by more prompts.

# Two closed streams on different entry nodes made a pipeline refuse every prompt

**Found by** an independent tester (a model). With no client left and 40% of the KV budget free, 28 of 45 prompts of 5 tokens got 429. Release 0.5.0
did the same.

**Cause.** Each entry node lets its own oldest request without a client reserve KV blocks. Stage 0 added all those reservations, although the requests
could only run one after another. The sum exceeded the capacity, so no prompt fitted beside it.

**Fix.** Stage 0 grants one such reservation at a time, until its attempt ends, and then in the order of opening. The other attempts stay preemptible.

Rejected without a trial: counting the running attempts and the first waiting one, because those two already exceed the capacity here; and granting as
many as fit together, because they would leave no block for a prompt either.

**Test.** `test_detached_requests_of_several_entry_nodes_refuse_no_small_prompt_and_complete` in `tests/pipeline/test_detached_entries.py`.

**Cost.** While clients fill a pipeline's KV budget, it completes one request without a client at a time, instead of one for each entry node.

# One user's concurrent reads of a long answer delay all users

**Found by** an independent tester (a model). During 100 reads of 12,000 tokens with `top_logprobs`, another user's short read took 16 s with the same key, and 8.7 s with another.
0.5.0 has it too.

**Cause.** `RenderQueue` runs each call's first slice of 0.1 s without yielding. A read also keeps one of its key name's lookup slots while it renders.

**Open, and untried.** One first slice shared by all calls would put resumes behind the burst. Releasing the slots early would unbound the memory of loaded answers. Both queues need
an order by user, which a read learns only from its lookup.

**Tests.** Two strict xfails in `tests/api/test_long_read_bursts.py`.

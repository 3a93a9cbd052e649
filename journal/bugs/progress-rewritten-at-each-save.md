# Each save rewrote all running answers

**Found by** an independent tester (a model). With 64 long answers with logprobs, an entry node wrote 229 MB/s, and other users' short prompts took 2 s.

**Cause.** One metadata value had all tokens and logprobs of all unfinished requests, and was replaced each second.

**Fix.** Once a request has 8 KiB of tokens in that value, they move to a row of their own, which is written once. One transaction writes the
value and the new rows, and deletes the rows of ended requests. The value keeps its format, so format 4 opens unchanged.

A row for every request and second would have cost short answers 900 inserts and deletes a second, where they now have none. Omitting the logprobs
would have made a restart compute whole answers again.

**Result.** On real processes, the node wrote 4 to 6 MB/s, and the slowest short prompt took 0.5 s.

**Tests.** `tests/entry/test_progress_writes.py` and `tests/entry/test_progress_store.py`.

**Cost.** The first save after a restart or a failed write still writes everything. If a row is damaged, or the database is reset, a restart of
all members recomputes the tokens from there on.

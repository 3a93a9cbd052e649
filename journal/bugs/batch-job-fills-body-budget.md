# One batch job got other teams' prompts refused, and a name with two keys got two shares

**Found by** an independent tester (a model). Beside 800 workers with 100 KB files, an interactive key got `body_budget_exceeded` for most
prompts, and another user of the job's key waited 10 s. A name with two keys was served 1.97 times as often as one with one key.

**Cause.** A body that waited for the parser held the budget, but only unfinished uploads could be refused. The parser took turns by key, and
knew no user or class. Shares were counted by key.

**Fix.** One quick pass reads a body's user and class. When the budget is full, the name and then the user with the most bytes loses an
upload or its newest waiting body, and a lower class counts more. In `ParserQueue`, classes divide the thread's time as they divide a stage,
and names and users take turns. Streams, requests without a client and schema compilers are divided by name.

Nested locks were the shorter design. But a class's next job needs several loop iterations to reach the outermost lock, so classes would only
alternate, and the thread would wait for a busy event loop after each job. The thread therefore selects its next job itself.

**Twins.** Item references used the parser's thread with no turns, and the tokenizer routes held the budget in the same way.

**Result.** On real processes, the interactive key got 20 of 20 prompts accepted, within 0.7 s, and the other user waited at most 0.3 s. The two
names were served in a ratio of 0.99.

**Tests.** `tests/api/test_tenant_isolation.py` and `tests/api/test_parser_turns.py`.

**Cost.** Each body's top level is decoded once more. The job's own prompts still wait for their status behind their own backlog, for up to 16 s
in that run. A timeout in the queue would refuse bursts that succeed today, so none was added.

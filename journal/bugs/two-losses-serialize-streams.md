# After two stage losses in a row, streams resumed one at a time

**Found by** an independent tester (a model). With a ring of 1.2 s, the last of 40 streams resumed after over 80 s.

**Cause.** Two losses with no token in between charge every stream with two crashes at one position. Stage 0 ran such
suspects strictly one at a time, and each needs an open and a lap.

**Fix.** Suspects overlap as far as is necessary to start all within 10 s, at an even rate. Only a last retry still runs
alone. The last stream now resumes after 19 s. [The options](../suspect-overlap.md).

**Test.** `tests/pipeline/test_repeated_losses.py`: kills, pauses and partitions, at equal and different stage indexes,
and a stream that really crashes stages among 40 others.

**Cost.** One field in `OpenAttempt`. A bystander can share the third crash of a fatal request, but never the fourth.
Last retries are still serial: a third loss of the same stage index, with no token in between, sends the suspects then
in flight (about a fifth, on these links) through one open and one lap each.

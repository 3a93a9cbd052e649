# After two stage losses in a row, streams resumed one at a time

**Found by** an independent tester (a model). With a ring of 1.2 s, the last of 40 streams resumed after over 80 s.

**Cause.** Two losses with no token in between charge every stream with two crashes at one position. Stage 0 ran such
suspects strictly one at a time, and each needs an open and a lap.

**Fix.** Suspects overlap as far as is necessary to start all within 10 s, at an even rate. Only a last retry still runs
alone. The last stream now resumes after 19 s. [The options](../suspect-overlap.md).

**Test.** `tests/pipeline/test_repeated_losses.py`: kills, pauses and partitions, at equal and different stage indexes,
and a stream that really crashes stages among 40 others.

**Cost.** One field in `OpenAttempt`. A bystander can share the third crash of a fatal request, but never the fourth.

**Later.** Last retries were still serial, so after a third loss of one stage index the last of 160 streams was late. They
now overlap too, between 10 and 20 s. Stage 0 marks such an attempt in `PrefixReused`, which precedes its first pass, and no
crash counts against it. So a bystander still never fails, but a fatal request in such a queue can end more than four
processes. The test is `test_loss_during_overlapping_last_retries_fails_none_of_them`.

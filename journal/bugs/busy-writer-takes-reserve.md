# A busy writer took a running node's whole reserve

**Found by** an independent tester (a model). Another program retried its writes without a pause, and the reserve file disappeared.

**Cause.** The database grows by freeing a part of the reserve file and then writing. After one lost race for that space, the checkpoint
failed, which freed the whole reserve.

**Partial fix.** A lost step is repeated, so it costs at most 64 KiB. In the tester's case, about 1 MiB of 4 was used.

**Open.** A program that wins enough races still takes everything. Only free pages inside the database would avoid the race.

**Test.** `test_database_grows_although_another_program_takes_freed_space`, with a strict xfail for a program that always wins.

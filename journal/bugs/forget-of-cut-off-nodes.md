# `forget` of nodes that were only cut off lost their requests and undid DELETEs

**Found by** an independent tester (a model), and in part by the project's own records, which knew it only for views over
16 changes apart.

**How it showed.** Three of five entry nodes were forgotten during a partition, and accepted 12 requests. After the heal,
11 or 12 of them had no outcome, and became 404. With three nodes, 8 of 8 requests whose DELETE had returned 200 were served
again. No fork was reported.

**Cause.** The view that `forget` chooses is a true child of the view that the other side still uses. That side adopted
it as a descendant, and dropped its unfinished rows. And of two decided values, the later expiry won, so an outcome
that one side decided later replaced the other side's tombstone.

**Fix.** A view that is chosen without a proven majority closes its group and starts a new clock. A store that leaves
another clock sets its rows aside and imports them, unfinished ones too. Within one request, a tombstone always wins.
[request-log-merge.md](../request-log-merge.md) has the design and what failed.

**Test.** `test_both_sides_of_a_forget_keep_their_requests_cancels_and_deletes`, with 0 and 20 view changes, and
`test_random_disasters.py`. `tests/scenarios/test_two_histories.py` repeats the tester's case on real processes, with a
second node on the small side, because a DELETE now needs two disks. Its first version ran the sides in turn and stopped at
its first success. A second test therefore heals a live partition, checks for 30 s that no side contradicts a call that
it confirmed, and then requires one answer from every node. With 0.5.0, the small side serves a deleted request.

**Cost.** Format 5. A group answers late or with 503 while it imports. A request that both sides ended keeps one outcome.

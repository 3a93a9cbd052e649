# A node outside a group kept the group's clock running

**Found by** an independent tester (a model).

**How it showed.** Three of four nodes were off for `retention_s`. On their return, 200 of 200 answers were 404, including
those of the groups whose members had all been off.

**Cause.** Every node advanced every group's time, and members adopted the highest time that they received.

**Fix.** On a store outside the view, the time stands at the last value that it received. That is what it sends, saves,
and erases by. The twins were a former member, which turned its rows into `expired` tombstones and offered them to the
members, a proposer outside the group, which applied the expiry in a read, and a restart, which added the downtime.

The first idea was that members ignore the time of other senders. It leaves all three twins. A clock that only stands
still fails too: a driver outside the group decides an outcome a minute after its last reply, and the answer would expire
a minute early. So new expiry times use a running estimate. It is too high only if all members were off, and the view
that follows their reboot resets it.

**Test.** `test_clock_of_a_group_stops_although_a_store_outside_it_runs`.

**Cost.** A reply to a node outside the group now usually has the group's view, about 300 bytes for each batch.

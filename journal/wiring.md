# Wiring: what travels round the ring, and what goes to stage 0 directly

The fixed requirement is I4: an epoch starts only after every member of each epoch that it supersedes has stopped. These
choices differ from the first design sketch. They were made by reasoning and checked in the simulator; the alternatives
were not built, so there are no timings for them.

| Question | Sketch | Built | Why |
|---|---|---|---|
| Who sends tokens to the entry node? | The last stage | Stage 0 | One ordered connection carries an attempt's tokens, its end and the pipeline's status, so an end never overtakes a token. It halves an entry node's connections. It costs one small hop of latency, off the ring. |
| How does `Prepare` report leases? | Collected along the chain | Each stage answers stage 0 | Stage 0 learns how far the handshake got, which names a blocked link for `stagewire status` and the planner. It also opens the connection that later reports a neighbour's death. |
| How is an attempt opened? | One lap | A broadcast from stage 0 | All stages hash the prompt and look up blocks at once, in one round trip. |
| What does a lost connection end? | The attempts on it | The epoch | One path handles resets, overflows and departures: `EpochLeft`, which also releases the sender's lease. |

The cost of the star: a pipeline also needs the links between stage 0 and every member, not only those of the ring.

A release can race with the next `Prepare`: a member may report an endorsement of a node whose release it has not seen.
So `Prepared` carries endorsements and releases separately, and stage 0 subtracts them. Without that, a drain in the only
pipeline would stall streams for a lease period.

Heartbeats carry every member's previous stamp, so one lap renews all leases. The first lease needs two laps, and stage 0
sends the second at once. They run every 100 ms under load, which sets the silent-failure gap, and every 500 ms at rest.

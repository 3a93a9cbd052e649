# Diagnosing the cluster for the dashboard and `status`

## Problem

In release 0.2.0 both clients interpreted the raw member table, each in its own way. With 14 of 16 pipelines broken the
badge was green, because it showed `/health`. A pipeline whose stages had all died left the total ("2 / 2"). Traffic
covered one entry node, which showed 0 tokens/s while the cluster made 550. Any stage node without a name was a spare.

## Decision

The entry node computes states, problems and remedies (`api/cluster_view/`), and both clients only display them.

### The expected size

No configuration states it: `cluster.pipeline_count` is a limit, and usually unset. These options were reasoned about, and
only the last was built.

| Option | Flaw |
|---|---|
| List the pipelines that tombstones claim | Free replacements form a pipeline with a new number, so the lost one stays listed after recovery. Tombstones expire after 20 minutes, and the badge turns green by itself. |
| Add 1 at a death and subtract 1 at a join | A replacement usually joins before the death is declared, which leaves a permanent deficit. |
| Take the maximum of the peers' peaks continuously | A report sent just before a drain restores the old peak, and the nodes then keep it alive for each other. |
| A peak of ready pipelines over 24 h, lowered by a drain, adopted from peers once at start | Restarting all entry nodes together loses it. A machine that is killed on purpose counts as missing for a day. |

For entry nodes the peak first used the minimum of four samples, because a killed node and its replacement both have a
current report for up to 3 s. It now uses [one round of pings](loosened-tests.md#faults-that-tests-waited-past).

### Figures for the whole cluster

Each entry node pushes a report to the others once a second (`api/peer_exchange.py`, which API key quotas use too).
Fetching on each poll would make the page wait for a frozen peer, and would leave no history for an operator who opens
the page after the incident began. Reports carry histogram buckets, since quantiles cannot be added. They carry rates and
not counters, so that a restart makes no negative step. A report is a complete state, so a lost one costs nothing.

Cost on a simulated cluster of 60 × 8 idle stages and 3 entry nodes, as process CPU time of 21 calls on a shared machine:

| Operation | Median | Maximum | Bytes |
|---|---|---|---|
| The sample and report of each second | 0.85 ms | 1.8 ms | 126 |
| `GET /v1/cluster`, built and encoded | 4.5 ms | 8.8 ms | 140 KB |

### Wrong guesses

- Hiding a blocked link while either end is a suspect looked sufficient for a killed stage. A test that samples the view
  every 0.2 s showed the neighbor blamed until the suspicion arrived. Stage 0 must know that both ends live before it
  reports a link.
- The first version listed a frozen stage twice, as a silent node and as an unready pipeline. The pipeline's line is now
  omitted when a member's line explains it.

## "Healthy" when it was not

Release 0.3.0 diagnosed only members and pipelines. Each row is a browser test that failed on it.

| Case | Decision | Rejected |
|---|---|---|
| 49 of 50 prompts got 429 | Count refusals where the HTTP server translates them, over 30 s. A share above 5% is a warning, and above half it is critical. | The 3 s window of the rates: the badge would flap with bursty clients. |
| Refusals by a key's limit | A notice, and a warning above half. The remedy names the metric that has the key's name. | Naming the key, because every key can read the view. |
| A refused key file or certificate, and an expired certificate | Tags in the member record, so every entry node sees them, and stage nodes can report a refused cluster key file. The cause stays in the log, since it can name a team. | The entry nodes' reports, which stages do not send. Failing `/health` on expiry, which would also stop the clients that do not verify. |
| Critical meant "Down" | Only a problem with `is_outage` does. A cluster with a stale key, or at full load, serves. | |
| Tokens/s was 0 without a client | Count tokens where the driver receives them. | Sampling the requests' lengths, which counts a takeover's tokens again. |
| Event counts shrank with a lost entry node | Each node adds the differences between successive reports to its own history. | Keeping the last report: a line still shrinks when one node's list of 30 events overflows. |
| Stage cells of 10 px on a phone | The stages get their own line. | |

Two new tests killed an entry node about a second after the cluster had started, and the badge stayed green: the peak
needs four samples. The tests then waited for those, until the pings replaced them.

The dashboard's outage test had been given a fixed stream limit. With the derived one it passed 11 of 11 runs, and four
such clusters derived limits of 36 to 42 streams, against the 16 that it needs. The limit comes from measured times, so a
starved machine can still lower it.

## The operations page

The earlier test defined `stagewire` as a shell function and used one host name, which hid that the page never put the
program on `PATH` and certified one entry node of three. It now runs the page's commands, with one loopback address for
each machine. The page was also run once as root, with the nodes as the user `stagewire` and SmolLM2-135M in 2 × 2 stages.
The busier pipeline's stages copied 14.9 KB and 8.6 KB of KV for each position, against an activation of 2.3 KB, which
the old sizing rule counted alone.

## systemd

The units were not started by systemd: it is not the init system of the development machine, `systemctl` refuses to
operate, and a user manager exits at once. `tests/deploy` runs `systemd-analyze verify`, and runs each unit's command with
its environment, SIGHUP and SIGTERM. `User=`, the sandbox settings and `Restart=` remain untested.

## Slow nodes that the planner cannot see

The planner compares stages under traffic, so it missed an entry node that stutters, and a link so slow that routing avoided
its pipeline. An entry node now reports the share of time for which its timers are late. For a ring whose network takes most
of a token's time, the view names the hop that stands out. The first version used membership's round trips. With 12 nodes, it
had not named the distant stage after 25 s, and named an innocent one when all links slowed together, because each member is
probed rarely. It now pings the members of one such ring each second.

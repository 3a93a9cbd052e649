# Failure detection

This is the path for a process whose port is open. membership-port-check.md has the faster path for the others.

## Problem

A crash must be declared within 10 s, and no live node may be declared dead, with 200 to 400 ms relay links, starved
CPUs, 3 s pauses, and a network that delays the first packet on an idle path by seconds.

Times are virtual, from `python -m benchmarks.membership_scale`, unless marked real. Three values are seeds 1, 2 and 3.

## Design

- A probe takes at least 2 s to fail: 0.5 s direct, then 1.5 s for a second ping and 3 relays. Both follow measured
  round trips. A late first packet therefore costs a few small datagrams and no rumour.
- In each period all nodes probe along one pseudorandom cycle derived from the wall clock, so every member is probed
  once. With independent targets, the wait for the first probe is exponential, and a mass crash takes the maximum of
  many such waits. Wrong clocks only bring that case back.
- The 4 members after a new suspect in id order probe it at once. Two confirmations cut the suspicion from 12 s to 5 s.
- Every node pings a suspect twice before its own timer declares it dead, and the ping carries the accusation. A
  gossiped death is accepted only after 2 s of local suspicion.
- Timers expire at almost the same moment, so about 100 of 496 real nodes log `member_dead` for one crash. Count
  distinct `member_id` values.

## Against plain SWIM

`PLAIN_SWIM_SETTINGS` has fixed 0.5 s + 0.5 s probes, a fixed 5 s suspicion, and no Lifeguard. Both variants use the same
probe order, gossip and anti-entropy. There are 32 nodes for 10 minutes. A quarter is behind links with 200 to 400 ms
round trips and 2% loss. A quarter runs for 20 ms between exponential stalls. The crash time is until the last node,
starved ones included, has the death.

| Stalls | Variant | Suspicions | False deaths | KB/s per node | Crash declared (s) |
|---|---|---|---|---|---|
| mean 0.3 s, at most 2 s | plain | 225, 234, 222 | 1, 1, 0 | 1.6 | 6.6, 7.0, 7.6 |
| | default | 0, 0, 0 | 0, 0, 0 | 0.3 | 9.4, 8.9, 10.2 |
| mean 1 s, at most 4 s | plain | 911, 928, 925 | 50, 75, 56 | 5.0 | 8.3, 9.8, 9.3 |
| | default | 8, 8, 13 | 0, 0, 0 | 0.4 | 10.2, 12.7, 10.6 |

Each mechanism by itself, added to plain SWIM, with the longer stalls:

| Addition | Suspicions | False deaths |
|---|---|---|
| Longer probe timeouts that follow round trips | 11, 13, 17 | 1, 0, 0 |
| Local health and self-doubt | 892, 893, 903 | 1, 1, 0 |
| Verification pings | 911, 933, 923 | 5, 7, 5 |
| Confirmations | 975, 975, 978 | 11, 12, 8 |
| 2 s of local suspicion before accepting a death | 918, 931, 934 | 59, 63, 62 |

The last gains nothing here. It is for a death notice that crosses a healing partition.

At 496 nodes with the defaults:

| Case | Result |
|---|---|
| The shorter stalls and relay links, 10 minutes (seed 1) | 7 suspicions, 0 false deaths |
| First packets delayed (exponential, mean 1 s, at most 3 s), 2 minutes | 23, 20, 21 suspicions, 0 false deaths, 1.6 KB/s per node; a crash declared in 7.2, 11.1, 8.7 s |
| 50 silent crashes at once | declared everywhere in 10.0, 9.6, 8.9 s |
| 49 real processes killed at once (2 runs) | 8.7 and 9.0 s, and no other node suspected |

The distribution of first-packet delays is an assumption, not a measurement.

## Wrong guesses

- **A 4 s minimum suspicion.** It declared a crash at 500 nodes in 7.0 s instead of 8.0 s, but 1 of 60 seeds with the
  longer stalls had a false death: a node missed a probe, answered it late, and stalled for 4 s before the accusation
  arrived. With 5 s, 0 of 60 have one.
- **Confirmations arrive by themselves.** With 4 nodes, 1 of 10 seeds took over 10 s. The immediate confirmation probes
  and a probe order without fixed points removed that.
- **Expiring pending pings by age.** After a pause of all nodes, a relay dropped a ping whose ack was still in flight,
  which caused a suspicion. Pings now expire after 5 periods that actually ran.
- **Discarding a stale view in the first timer after a long pause.** Buffered input can run before that timer, and it
  revived a collected member or its tombstone in 2 of 10 seeds. The channel now closes by itself when no period has run
  for half the retention time, and stays closed for one more period.

## Replacements that waited 12 s longer

2 of 18 replacements that started 1 s after a kill were wired after 16 to 17 s. With 9 simulated nodes, 0 of 1,120 runs
showed it, because a fanout of 8 reaches every member. With 27 nodes and starts 1 to 2 s after the kill, 5 of 70 took 19.0 s
from the kill instead of 7.0 s.

Until its first probe, a joiner was no node's gossip contact. It copied its predecessor's record as alive and then missed
all three accusations, which a reset triggers together. The digest ignores suspicions, so nothing repaired that. The
declared death then started an unconfirmed suspicion of 12 s.

| Change | Longest time from the kill, 70 runs each |
|---|---|
| None | 19.0 s |
| A seed makes a joiner its contact, and repeats the suspicions that began during their exchange. A declared death counts as full confirmation. | 7.0 s, but 15.0 s against a median of 10.0 s on a 300 ms link |
| The seed recognizes a joiner at its request. Its own rumour had overtaken the end of the exchange. | 7.0 s, and 10.0 s on that link |

The 15.0 s run shows the confirmation rule by itself: a missed suspicion costs 5 s instead of 12 s.

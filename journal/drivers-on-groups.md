# Drivers, takeovers and provisional ends on the log's groups

## Problem

Until 0.4.3, the node that ran a request was one of its holders, and the log's lookups carried tokens, drivers and stall
timers. With fixed groups, a driver need not be a member, and only a majority may decide. The old layer also had a
deferred refusal, resume leases and an isolation timeout, which all compensated for quorums that need not intersect.

## Decisions

**Progress has its own actor.** The log knows nothing of drivers. A resume sends a majority read and a progress query
at once, so it still takes one round trip. The simulator's takeover tests keep their limits: a gap under 150 ms at a
node that is no member, and under 50 ms for a resume beside a silent peer.

**Members are where drivers meet.** Sending each driver's tokens directly to the others needs them to know each other,
which they do not after a partition. A member forwards instead, from the token count that the recipient last reported.

- Sending only to members failed one of six partial partitions: the only node that the driver still reached, and that
  had a pipeline, was no member. A driver whose members are no majority now also sends to the nodes that a new group
  would have. That also keeps the tokens and the stall timer on a minority side.
- A progress message without a heartbeat means "running". An empty one made a stalled driver look healthy, so its rival
  adopted a stale timer, and lost 0.3 s four times in a minute. Empty ones are no longer sent.
- The first version withheld a completion's last token, so that no other driver would generate past the end. A
  completion that no disk could record then became `stage_unavailable` when its driver and the stages died. The token
  range now carries the finish reason.

**A refusal does not end a stream that advances.** At first a decided outcome ended every stream. When a partition healed,
the majority's `stage_unavailable` then killed a stream that had never paused. Such a stream now continues, as it would
have in a longer partition. A resume revives only a refused request, and no abandoned one, which would evade a key's limits.

**Without a majority and without a client, nothing is taken over.** Its outcome could not be recorded anyway.

**A resume by POST waits 150 ms plus two round trips for a sign of a majority,** and not at all if most members are known
to be unreachable. Not waiting at all would tokenize 900 prompts in a reconnect storm, and would recompute cancelled and
deleted requests. The sign is the in-memory query, so a slow disk causes no provisional stream. The wait is eight short
timers, because one long timer expires in a busy event loop before it has read its sockets.

- The digest is signed with the cluster key. The API key would not do: its holder could name a group that does not
  exist, and run requests that are never admitted or counted.
- It carries the cache namespace. Otherwise the rebuilt request finds none of its KV blocks.
- A local row saves the tokenization, but a proposed outcome has already dropped its prompt. The first version ran that
  empty prompt, which a simulator seed found. A driver now refuses such a record.
- A non-streaming call gets no digest before its end, so at first a lone node refused its retries for a whole partition.
  Heartbeats now name the stores that recorded the request, and a follower that has seen one continues a retry. Its own
  row would not do: that may belong to a write that never reached a second store.
- Without a digest, one side of a partition joined its tokens to those of the other side's prompt, because it had never
  heard of the other's group. Refusing while two known entry nodes were silent failed once membership had
  forgotten them. Always refusing broke plain resumes during a healthy model change. So a node remembers every entry
  address until it drains. Always refusing a prompt with a date (7a644e8) was undone too: with Llama 3's or Granite's
  template, every resume without a digest failed on a healthy cluster. Nodes that were never met remain a known issue.

**A cancel stops every driver first.** Asking only the known drivers left a race: 1 of 192 requests in a history without
faults had a second client that resumed during the cancel, and got 12 tokens of 5. Resumes and cancels now both leave a
mark on a majority, so one sees the other. The only driver proposes by itself. Several stop, and the caller proposes the
longest list.

**An outcome is reported with the grant of a majority.**

| Who reports | Missing if | Twice if |
|---|---|---|
| The proposer (0.4.3) | It dies at any time before it learns the decision | Two sides decide |
| Whoever completes the decision | Never | A read races with the proposer, with no fault |
| The same, after asking the proposer | The reporter dies during that call | The proposer is cut off within a round trip: 2 seeds of the racing test |
| The same, after a majority's grant (chosen) | The reporter dies within a round trip | A majority restarts between two completions |

Billing twice is worse than not billing. The grant is in memory, and delays only the event, by one round trip.

**A retired cache namespace is a tombstone in the log.** The gossip of generations needed origins, ranks and discards to
survive lost memory, and still let a cut-off node assign a deleted namespace for 1 s. Now a namespace is an id, a DELETE
erases it, and a request reads it from a majority first. That costs each request with a shared scope one round trip.
The gossip remains as a hint of where to start. Probing from generation 0 would cost one read for each earlier DELETE.
A full restart no longer discards the cache.

**A request keeps the retention of the node that accepted it.** Its expiry is fixed in its outcome, so the shortest
setting in the cluster can no longer apply, and the namespaces need not contain it.

## Two proposers over long links

With a round trip of 300 ms, two drivers and a reader took 3 s to decide a refusal: the backoff started at 10 ms, so each
loser's prepare overtook the winner's accept. A loser now first waits 1.5 round trips.

## Pauses at the loss of an entry node

`stagewire chaos --pipelines 2 --spares 0 --faults entry-kill --count 3`, with 2 stages, 30 streams and seeds 1 to 3, alternately,
on 4 cores of a loaded host. The difference is within the noise between runs.

| Fault gap in ms | 0.4.3 | With groups |
|---|---|---|
| Median | 87, 56, 71 | 68, 73, 73 |
| Longest | 152, 76, 92 | 92, 192, 104 |

# What to do with a key that can be neither found nor excluded

**Problem.** 0.5.0 accepted a keyed prompt as new wherever the key's group gave no answer. That kept "any two entry nodes
accept prompts", and broke "equal key and body are one request". In a partition, no design keeps both for one prompt.

| Option | Result |
|---|---|
| Remember each key on the accepting node | Covers a retry on that node only. Not built. |
| Refuse every keyed prompt | The proxy keys every prompt, so a minority would accept none. |
| Refuse a caller's own key, and accept a generated one | Chosen. |

The caller of a generated key sees one id, so a second run costs only computation. The caller of an own key has asked for
one run. The server cannot tell the two apart, so the clients mark theirs with `X-Idempotency-Best-Effort`.

**Exclusion needs less than a majority.** A key is absent once every majority has a proven member without it. In a view
of two, one member suffices, so two entry nodes that lose one accept own keys as soon as a replacement runs.

**A running row is no acceptance.** It may be a failed write, which the proxy must be able to repeat in a new group. It
blocks an own key, because it is not absent, but not a best-effort one. An outcome, a tombstone or a reported acceptance
stops both.

**Groups are created on demand,** so both sides of a partition can create a shard's first group. `EntryCensus` lets only
a side with at least half of the entry nodes accept an own key then. Wrong guesses on the way:

- A set of addresses, as in 0.5.0, never forgets a replaced node. A count does.
- Dropping dead nodes from the count while this side is the majority fails: 4 nodes lose one, it returns, and a split
  into halves leaves a side that believes in 2 of 3.
- Counting `--seeds` here would refuse own keys in a cluster that starts with fewer nodes than it lists.

Equal halves both accept, since a tie-break would stop own keys for good if the winning half is lost before any group
exists, where `forget` has nothing to act on. Such a run has a private namespace, and cannot be resumed without its digest.

The count now decides only before the first group of any shard ([why](bugs/lost-entries-refuse-keys.md)).

**Cost.** Own keys get 503 wherever a group of their shard has no majority, until it returns or is forgotten. Best-effort
prompts use no prefix cache there. A healthy cluster sends no further message.

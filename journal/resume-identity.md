# One idempotent id with two contents

Two sides of a partition can accept one idempotency key with different models, or with different dates in the chat template.
The copies conflict once they meet, but before that a resume could join the tokens of one to those of the other.

| Option | Result |
|---|---|
| Refuse a submission whose lookup is inconclusive | Incomplete: a retry can race its original with no partition. |
| Put the model or a content hash in the id | Nodes of 0.3.0 would answer 404, and a resume by POST sends no id. |
| Put it in the event id | Breaks the documented token index. |
| A conclusive lookup for every resume | The last entry node could resume nothing. |
| A digest header, and a conclusive lookup only without it and during a model change | Chosen. Our client loses no availability. |

A template that reads the date, and entry nodes of two releases, need that lookup too. Two corrections to it:

- If one store is marked as lost and a second then joins its side of the partition, a lookup counted as conclusive, and
  the streams mixed. A lost store now counts as silent.
- No lookup is needed if the stores that lack the request are fewer than a quorum, so the last of three nodes resumes.

An entry node of 0.3.0 makes no such check, but it can no longer join a cluster of this release.

# A retry whose body is now refused

A retry was parsed before its id was looked up. It got 400 for a running request if a referenced response had been deleted,
or if 0.3.0 had accepted a `pattern` beyond the new limit. The id now derives from the body as sent, and a refusal stands
only if no request has that id.

# A prompt while neither model has a pipeline

With one stage stopped, the old model's restart and the first step of its replacement look the same. Preferring the model
that has nodes would fail the prompts of the second case. The prompt therefore waits up to 10 s, unaccepted, for the stage to
return with either model.

# A digest of another request

A resume with a signed digest, but another body, API key or idempotency key, was looked up under an id that nobody had. It
got a retryable 503 that asked for the digest. The signature proves the mismatch, so it now gets 400 `digest_mismatch`, on
which the proxy and the Python client resume by the request's id.

# The promises, checked with a separate client

A client and checker that share no code with the product ran against a51da41 on 47 machines: 4 entry nodes at two sites
and 5 pipelines. Ten minutes of faults included kills, silent losses, pauses, drains, relay links, partitions, two power
losses of all entry nodes, and outages of every pipeline for 40 and 72 s. 8,025 requests were accepted.

| Promise | Result |
|---|---|
| Durability | Every accepted id was on two disks after each power loss. No 404 in 62,228 calls. |
| Output | No gap, duplicate or wrong byte in 238,059 tokens. |
| Epochs | No overlap in 62 epochs. |
| Refusal | After 60.6 to 61.2 s. |
| Resume | Within 11.1 s of each outage's end, but one stream stalled for 41 s. |

That client had resumed on a cut-off entry node that was about 110 tokens behind it. After the heal, the node regenerated
them although a live peer had them. A driver more than 32 tokens behind a peer now adopts its tokens (7e46395). In a
reproduction on one machine the wait fell from 43 s to at most 0.5 s, three runs each. The 47-machine run was not repeated.

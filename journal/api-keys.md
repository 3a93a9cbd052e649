# API key files, reloads and team limits

## Problem

The key file was split at commas and whitespace, so every word of a comment and the name in `team,key` was a key. SIGHUP
reloaded only the cluster keys, and killed a node that had not yet installed its handler. Teams had no names or limits.

## Key files

- `key#comment` could be read as a comment. That would turn an old key with a `#` into its shorter prefix and silently
  refuse its holder, so the line is an error. A comment starts at the beginning of a line or after a space.
- The variable keeps its commas and short keys, but `"$(cat api.keys)"` would have brought the comment words back, so
  comments are removed there too.
- Keys without a name share the label `unnamed`. A label derived from the key would let a reader of the metrics test
  guesses of a weak key offline.
- A revoked key's open streams continue. Ending them would interrupt answers at every rotation, and an open stream is
  bounded by its `max_tokens`.

## SIGHUP during start-up

Ignoring the signal until the handler exists would lose a reload that arrives after the files were read. `main` blocks it
before the node's imports, and the handler receives it once unblocked. Only the interpreter's own start remains exposed.
A certificate is loaded into a new `SSLContext`, because a failed `load_cert_chain` can leave the old one without its key.

## Limits across entry nodes

| Option | Why not |
|---|---|
| Divide each limit by the number of entry nodes | A client with one URL gets a third, and a limit of 1 cannot be divided. |
| One node owns each key | It adds a round trip and a failure mode to every prompt. |
| Charge tokens as they are generated | A burst of short prompts is admitted whole, and overshoots by its output. |
| Reports once a second only | With `max_streams = 1`, a client that rotates between nodes is refused for a request that has ended. |

Chosen: every node keeps the whole bucket and debits its peers' cumulative charges, a request reserves `max_tokens`, and a
limited key's report is also sent at each admission and ending. In `tests/api/test_quotas.py`, a demand far
above the limit, which moves between two nodes, gets the limit to within one request over ten virtual minutes.

The check runs inside the entry service, where a request is known to be new. In the HTTP handler it would refuse the
idempotent retry of the very request that fills the limit.

## Clients that do not read

A resumed stream rendered its whole backlog in one write. It now writes 128 tokens at a time until the transport pauses.
Growth of the entry node's RSS, with 50 clients that resume a finished 30,000-token answer and read nothing:

| Route | 0.2.0 | Now |
|---|---|---|
| Chat stream | 781 MiB | 47 MiB |
| Responses stream, afterwards in the same process | 784 MiB | 10 MiB |
| `GET /v1/requests/{id}` | 41 MiB | 41 MiB |

One run each. The two other entry nodes, which only answered the 50 simultaneous lookups, grew as much as the 47 MiB, so
the remainder is probably those lookups and not the connections. My first three measurements showed 30 MiB for 0.2.0: they
read the RSS of a different entry node than the one that served the clients.

## Draining the proxy

The first drain cancelled handshakes in progress, and hung in one test run of three: a connection that is cancelled
during its setup registers itself and is apparently never reported as lost. The drain now lets handshakes finish.
A second cause is in [proxy drain unread response](client-bugs.md#the-proxys-drain-waited-for-ever-for-a-client-that-had-stopped-reading).

## Reloading 12,000 keys

A reload paused streams for 1.3 to 1.5 s on shared cores. Parsing takes 0.32 s of CPU time, and now runs in a thread, with a
switch interval of 0.2 ms, because the event loop waits for the GIL before each callback. Callers are created on first use,
which leaves 12 ms on the event loop. The longest gap of six streams during a reload was 52 ms, at a median of 30 ms.
A subprocess was not tried: decoding its result alone takes 31 ms.

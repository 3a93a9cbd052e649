# Transport: from TLS records to AES-GCM frames

## Problem

All traffic between nodes must be authenticated and encrypted from one shared key, a wrong key must be named in the
logs of both nodes, and a new connection must be usable quickly over links with 400 ms round trips.

## Decisions

**`ssl.SSLObject` on a plain TCP transport, instead of uvloop's TLS transport.** This choice came from reading uvloop
0.24's source; the alternative was not built or timed. uvloop closes after a failed handshake without sending the TLS
alert, so only one side would learn that the keys differ. It also allocates a read buffer per connection, where one per
node is enough. The TLS code does no I/O, so another record layer can replace it after the handshake.

**Frames follow the hello without waiting for its reply.** The first frame arrives after 2.5 round trips instead of 3.5.
The acceptor checks the recipient id before it delivers anything. A rejecting side half-closes and discards its input,
because closing with unread input sends a reset that can destroy the reply.

**The private key reaches OpenSSL through a pipe.** The ssl module loads keys only from paths. A temporary file can
survive a crash and needs a writable directory, and memfd exists only on Linux.

**Datagram keys are derived per sender.** Random 96-bit nonces under one cluster-wide key allow about 2^32 datagrams,
which 1,000 nodes at 10 per second send in five days. A counter nonce also gives replay detection.

## Measurements

`python benchmarks/transport.py`, three runs, both ends in one process on loopback, on a shared 32-core machine with
Python 3.11.7 and OpenSSL 3.0.19.

| Case | Runs |
|---|---|
| CPU per 64 B frame, send plus receive | 18, 17, 20 µs |
| CPU per 64 KiB frame, send plus receive | 112, 109, 117 µs |
| CPU per connection, both ends | 7.6, 9.7, 9.3 ms |
| Median lateness of a 2.5 ms timer, timerfd | 162, 162, 185 µs |
| The same, re-armed event loop timer | 791, 767, 790 µs |

Neither timer fired early in 900 samples. With the interface disabled, an idle connection and one with unacknowledged
data both timed out within a test that took 11.2 s.

## A wrong guess: the cost of the handshake

A profile put 84% of a connection's cost in `do_handshake`, and the Ed25519 signatures were the suspect. The cause was
the key exchange: the measuring machine's OpenSSL configuration prefers P-384. Handshakes in memory, both ends:

| Certificate | Key exchange | CPU in ms |
|---|---|---|
| Ed25519 | system preference (P-384) | 7.7, 5.8, 6.1 |
| ECDSA P-256 | system preference (P-384) | 6.8, 6.6, 7.0 |
| ECDSA P-256 | P-256 | 1.6, 1.2, 1.5 |
| Ed25519 | P-256 | 1.3, 1.2, 1.4 |
| Ed25519 | X25519 | 1.2, 0.9, 1.2 |

The first version left the group to the operator's configuration. It is now pinned: handshakes run on a
stage's event loop at mass start and at failover, and both ends are always this program. The cost is that the
post-quantum groups of newer OpenSSL versions are excluded.

The first pinned group was X25519. No node then started on Debian 12's Python 3.11.2, whose `set_ecdh_curve` rejects that
name, although 3.11.7 accepts it. A fallback would leave nodes on different Python versions with no common group, so
every node uses P-256.

## The second design: AES-GCM frames

Commit 7d26318 has the TLS records, and ed775c2 replaced them. TLS now carries only one hello each way, which holds a
random key for that direction. Three alternating runs of `benchmarks/transport.py` on the same loaded machine:

| CPU, both ends | TLS records, P-384 | AES-GCM frames, X25519 |
|---|---|---|
| 64 B frame | 19, 16, 16 µs | 16, 15, 16 µs |
| 64 KiB frame | 118, 75, 82 µs | 53, 42, 35 µs |
| Connection | 9.6, 7.9, 5.5 ms | 1.6, 1.6, 1.8 ms |

TLS split an activation into five records and copied it through two memory buffers. A frame is one AEAD call and one
write. Nothing favoured TLS but having less code of our own, so no switch remains.

- **One AEAD call, after joining the header to the payload.** The join costs 1.0 µs for 64 KiB. A second call for the
  header would cost 0.7 µs at each end. Encrypting in place is not possible: `cryptography` refuses overlapping buffers.
- **The size appears twice in the prefix.** The tag is checked only once the whole frame has arrived, so one flipped bit
  in a size would stall a quiet connection while it waited for up to 32 MiB. The complement closes it at once. An
  attacker who changes both fields can still stall it, as one who drops packets can.
- **The nonce is the byte count**, so one counter also schedules the next key, with no message.
- **No buffer belongs to an idle connection.** The TLS session is dropped after the hellos. All connections read into one
  buffer, and only an incomplete frame gets its own.

The join and the new buffers were later replaced by a pool (see data-path.md). A buffer is free when its reference count
shows that no view remains, so handlers and uvloop's write queue need no release call, and a retained payload is never
overwritten.

# A replacement behind a long link

In `python benchmarks/fault_gap.py distant-replacement`, the only pipeline gets a replacement 300 ms away. Every stream
must resume within 15 s of its start, and the last took 15.8 s.

## Where the time went

Seconds after the replacement's start, from traces of every dial and message. Seed 3, one run each, on 6 shared cores.
Each column adds one change.

| Step | e3f2e27 | Source pushes blocks | Early connections | 2 MiB receive window |
|---|---|---|---|---|
| Name claimed | 1.6 | 1.5 | | 1.6 |
| Attempts open | 3.9 | 3.9 | | 3.3 |
| First fetch complete | 6.1 | 5.7 | | 3.9 |
| Last fetch of a stream with tokens | 10.3 | 7.5 | | 4.2 |
| Streams with tokens resume | 8.2 to 11.0 | 7.8 to 9.6 | 6.4 to 8.9 | 4.2 to 4.8 |
| Prompts still in prefill at the kill | none | 13.3, 18.1 | none | 6.9, 7.6 |

- A fetch was a call on a bulk lane. The request and the reply each waited for a new connection, and a 1 MiB reply used
  one connection in slow start. Now the request uses the control lane, and the source stripes 128 KiB messages with the
  sender that copies use.
- `Prepare`, `Prepared` and the fetch each dialed on demand, at 0.6 s each. Stages now dial when a name resolves.
- The guess that the congestion window limits new connections was wrong. With this network's 60,000-byte packets, the
  64 KiB initial receive window does. `SO_RCVBUF` would turn automatic tuning off, so the listener raises
  `SO_RCVLOWAT` briefly instead. With 1,500-byte packets the gain should be smaller; that was not measured.

## Result

Seconds until the first and the last stream resumed. Both versions ran at once on the same 6 cores, 14 s apart. Every
promise held.

| Seed (stage index) | e3f2e27 | 69023be with the change of afdd377 |
|---|---|---|
| 3 (3) | 8.2 to 10.4 | 4.2 to 4.9 |
| 8 (0) | 7.2 to 12.8 | 4.4 to 4.9 |
| 15 (7) | 6.6 to 17.5 | 4.3 to 5.5 |

A prompt that was in prefill still sends 64 KiB for each remaining position over the link, so a long one takes longer.

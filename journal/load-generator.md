# The load generator and its verdicts

## Generator processes

The generator must not distort the gaps that it measures at 900 streams and 30,000 tokens/s. It was run once in each
configuration against three mock servers that sent every stream a token each 15 ms, on a shared 32-core machine:

| Generator processes | Tokens/s | Busiest process | Gap p50 | p99 | Maximum |
|---|---|---|---|---|---|
| 1 | 61,253 | 99% of a core | 0.0 ms | 120 ms | 211 ms |
| 6 (the default) | 59,947 | 58% | 15.0 ms | 21 ms | 45 ms |

Throughput alone would have suggested that one process is enough. A saturated generator keeps up by reading several
tokens at a time, and invents gaps. So there is one process for every 150 streams, and the report warns above 80% of a core.

## Which streams a fault touched

Selecting streams by the size of their gap is circular: it drops those that recovered well, and blames the fault for
unrelated stalls. The report instead follows each request's attempts to the members of their epochs. In a run with six entry
node faults this selected 57 streams, and the clients had reconnected 57 times.

A stream's gap is its longest wait overall, so mixed runs blur the kinds. With 17 kinds in 70 s on three pipelines, one
61.8 s wait was the maximum of nine kinds. Gaps are therefore quoted only from runs with one kind.

## Verdicts that cannot pass by default

The resume promise depends on when all stages were reachable. Taking that only from the cluster's `ready` flag would let a
cluster that never rewires pass. The fault list is therefore a second source: outside every fault, the stages count as
reachable whatever the cluster reports. A promise that a run did not exercise is `untested`.

The first resume check was too lenient. It allowed any stall of 10 + 30 s, and passed one of 38.9 s. The 10 s run from when
the stages became reachable and not from the start of the stall, so a stall in a cluster that was already stable has 30 s.

# Open: streams pause for minutes when all entry nodes are starved

- **Found by:** The 480-process test on 16 cores, once: 885 of 900 streams, 811 takeovers and pauses of 161 s. Its logs are lost.
- **Symptom:** `benchmarks/saturation.py` shows the same on fewer cores. An entry node then gets about 3.5% of a core, one
  iteration of its event loop takes up to 6 s, and a resume takes longer than 12 s.
- **Cause:** The client gave up each resume after 12 s, and tried the next node. Each abandoned resume still took its request
  over. So did cancelled hedges, which the client started for every stream that was silent for 0.5 s on a node that reported
  `entry_node_syncing`. No older version was run for comparison.
- **Fix:** Partial. The client's timeouts, and the silence that it allows an unhealthy node, grow with the median delay of the
  nodes' latest probes. A resume whose client has left takes nothing over.

| One run each | Cores | Completed | Hedges | Client timeouts | Takeovers | Longest pause (s): p99; maximum |
|---|---|---|---|---|---|---|
| 0.4.2 | 11 | 899 | 1,785 | 1,491 | 707 | 103; 186 |
| 0.4.2 | 10 | 900 | 2,088 | 93 | 248 | 19; 26 |
| 0.4.2 | 8 | 108 | 174 | 4,602 | 1,654 | 206; 206 |
| With the fix | 9 | 855 | 23 | 91 | 231 | 76; 184 |

The host's other load varied, and the last cluster started on 16 cores, so the table does not show that pauses became shorter.

- **Test:** `tests/client/test_saturated_entries.py`, `tests/api/test_abandoned_resume.py`. The 480-process test is expected
  to fail on a pause.
- **Cost:** While most nodes answer late, a dead connection is left later, and a cut-off node up to 20 s later.
- **Open:** In the last run, 872 calls got 503 because a lookup or a write timed out, or a node counted as unsynced. Some took
  over 40 s, and a stream may need several. Its logs also have 179 connections closed before a response, 391 preemptions and 89
  takeovers of supposed orphans. By reading, fixed times cause these: at most 20 s of stall allowance, 10 s for a request's head, and
  1 s for a client to subscribe. A client with a single URL keeps its fixed timeouts. On 8 cores, one of two clusters was not ready in 300 s.

# `verify` passed wrong runs, and could hang

**Found by** an independent tester (a model), and the project's own records. A history whose streams all ended with
`token_mismatch` passed. After SIGKILL of a worker, `Pool.imap` waited for ever.

**Cause.** Any explicit error counted as an outcome, and several checks skipped what they could not see.

**Fix.** Each exemption was compared with the five promises.

| Exemption | Now |
|---|---|
| Any error code passes | `token_mismatch` fails `output`. `cancelled` needs a cancel. Three codes need a fault, and all others fail. |
| Any status follows a provisional end | It must be final, have an allowed code, and overlap a fault. The audit waits while the second run advances. |
| 503 at the end is `untested` | It fails, unless a fault lasts or ended within 40 s. |
| No check of a DELETE | Each load worker deletes up to 8 requests at the end, and reads them on every entry node. |
| No check of a second run | Two ids of one key in `attempt_started` fail, unless a partition or two faults overlap the submission. |
| One lookup suffices | Every accepted request needs one. |
| Reasoning and calls are not compared | They are recorded and compared. |
| A late refusal counts one outage | The outages inside one pause add up. |
| A killed worker hangs the comparison | The main process compares the rest, and workers exit with their parent. |

These stay:

- `resume` counts from 10 s after all stages are reachable, and a partition makes them unreachable: that is the promise.
- A key may run twice across a partition, because any two entry nodes must accept the client's prompt. The client sees one run.
- 0.5 s before and 2 s after the stall timeout are the client's measurement error, and `--clock-skew-ms` is the operator's.
- The two copies are the node's claim. From outside, only a lost disk can test it, and the last lookup then does.
- A member without a log cannot be checked, and the verdict counts such members. Epochs without a common member do not
  supersede each other. Either model is right during a model change.
- `refusal` and `resume` are `untested` without a fault. A stream that the load abandons fails `durability`.
- The reference shares the product's parser and grammar, so those need oracles of their own.

**Rejected.** DELETEs during the run would test them through faults, but each drops cached prefixes, which changes what
`bench` measures. `benchmarks/hosts_statuses.py` does that.

**Tests.** `tests/testing/test_outcome_checks.py`.

**Cost.** Up to 2 s at the end of a run in which an entry node is gone, and up to 40 s if a provisional end has no status yet.

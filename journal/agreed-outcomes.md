# Agreed outcomes

Superseded by [request-log-groups.md](request-log-groups.md).

## Problem

Any node could write an outcome, and copies merged by rank. So a cancel became `completed`, a failure returned to
`running`, a mismatch replaced an answer, and requests were counted twice. Other ranks only change which client is
contradicted, and first-write-wins deadlocks two stores.

## Design

The holders run single-decree Paxos (`request_log/agreement.py`). `RequestCopy.outcome` is now always final. The
acceptor's state, `ballot` and `proposal`, merges by maximum like the rest of a copy, so no new message was needed. A
store may thus keep a proposal below its promise. That is safe: every issued proposal carries the chosen value if there
is one, and a proposer counts only direct replies that show its own ballot.

- Any two holders may accept, and holder sets grow, so a proposer asks all holders but one. Holders are added only
  before a round of promises, and a reply that shows further ones repeats it.
- The node that accepted a request proposes its completion with ballot 0 and no promises. The usual request therefore
  waits for one round of fsyncs at its end, as before. The final write is a third, in the background.
- A reader that finds a proposal completes the decision.
- Without a quorum, an attached client still gets its finish event, or its refusal at most 1 s later.

## Cost

`benchmarks/targets.py chat kill` ran three times on commit acb7bc2, alternating with 0.3.0, on 32 idle cores. The medians
were 1,506 against 1,432 tokens/s, and 178 against 233 ms for a kill's gap. Before this release's fixes for correctness they
were 1,505 and 179, so at 120 streams those fixes together cost nothing measurable. The same comparison on commit
6f129b2, with the fixes of 0.4.1, gave 1,511 (1,499-1,519) against 1,442 (1,414-1,452) tokens/s, and 197 (185-242) against
255 (197-264) ms. Commit 0da50b1, with those of 0.4.2, gave 1,509 (1,469-1,518) against 1,426 (1,370-1,446) tokens/s, and
187 (162-218) against 234 (203-525) ms; other load on the host disturbed the first pair of runs.

## Wrong guesses

- Refusing takeovers on a node that reaches no peer changed eight tests, and protected nothing, since such a node cannot
  make an outcome final. It runs the request, and only its answers are refused.
- At first two holders failed a request whose driver was cut off from them, but streaming. Version 0.3.0 had revoked
  that failure, and now it was final. So a driver that inherited a request, has no client and cannot reach a holder
  defers the refusal until someone reads the status. It does not if the previous driver reset its connection: an
  independent tester (a model) showed that a plain crash otherwise left unread requests without a refusal.
- "Two silent stores are unsynced" first refused every request after a restart, also new ones. Two independent testers
  (models) found that. It now needs one of them to be a holder.

## What no design fixes

- **Two entry nodes on each side of a partition** both decide. A side cannot tell a destroyed site from a cut-off one,
  and a fixed majority would block requests for good after a site's loss. Final outcomes then merge as `completed`,
  `cancelled`, `failed`. In a mixed load of 1,704 requests on five entry nodes, one such split reverted cancels and
  served deleted requests; no other fault did.
- **An isolated node's stream** must end on time, although the node cannot know the outcome. The status may differ.
- **A reader on the side without a pipeline** must get the refusal if the driver is dead, and cannot tell that from a
  driver that is cut off and advancing. Its failure is final, and ends that stream too.
- **With two entry nodes and a pipeline unreachable,** that reader's failure could contradict the other side's completion, so the
  request stays paused until a client attaches or a pipeline returns.

The expected failures of tests/entry/test_agreement.py show these cases.

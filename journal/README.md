# Journal

Each design decision has a file with its problem, the options, their numbers and what failed. Each bug has a file in [bugs/](bugs), and those of releases before 0.5.0 share one for each subsystem.
A file describes the code at the time it was written, so its paths and figures may be outdated. [docs/](../docs) describes the present.

## The whole system

- [The check of release 0.5.0](release-check.md)
- [What the fixes of stored requests cost a healthy cluster](cost-of-the-fixes.md)
- [Where the time goes](time-budget.md)
- [The fault gap](fault-gap.md)
- [From 29 to 980 machines](scale.md)
- [The cost-based scheduler on 496 machines](fleet.md)
- [Runs against the targets](targets.md)
- [The baseline](baseline.md)
- [One hour of churn](soak.md)
- [Review against the invariants and the dependencies](dependency-review.md)

## Transport, actors and networks

- [Transport: from TLS records to AES-GCM frames](transport.md)
- [Actor lanes and dispatch](actor-lanes.md)
- [Routes: how a node finds out how it is reached](routes.md)
- [Circuits: connections that outlive their relay](relay-circuits.md)
- [Routes for a pair of nodes and a direction](pair-routes.md)
- [An event log that never blocks](event-log.md)
- [A node's start-up time and memory](node-startup.md)

## Membership, wiring and placement

- [Failure detection](membership-detection.md)
- [Fast detection without false deaths](membership-port-check.md)
- [Gossip, anti-entropy and scale](membership-dissemination.md)
- [Wiring: what travels round the ring, and what goes to stage 0 directly](wiring.md)
- [Leases that follow the ring's round trip](lease-duration.md)
- [The planner](planner.md)
- [Replacing a holder that is alive](handover.md)
- [Link groups from the sum of several probes](link-votes.md)
- [Grouping by link rate](link-groups.md). Superseded by [link-votes.md](link-votes.md).
- [Finding slow nodes](slow-nodes.md)
- [Slowness must not create work in placement and membership](slowness-in-the-control-plane.md)
- [Keeping the promises on starved nodes](starved-nodes.md)
- [Changing the model in place](model-change.md)
- [Bugs in membership, wiring and placement](membership-bugs.md)
- [Bugs in drains and model changes](drain-bugs.md)

## The pipeline

- [The cost of a hop](data-path.md)
- [What a stage's work grows with](stage-costs.md)
- [Prefill order, window and striping](prefill-scheduling.md). Partly superseded by [scheduler.md](scheduler.md).
- [A queued pass for real models](queued-real-passes.md)
- [Several tokens for each lap](speculation.md)
- [The draft model, and the cost of checking drafts](draft-model.md)
- [The prompts' share of a stage, and first tokens](prompt-share.md)

## The KV cache

- [Recovering a dead stage's state](recovery.md)
- [How many KV copies a request has](copy-count.md)
- [Large KV rows](large-kv.md)
- [Memory and disk for KV blocks](kv-tiers.md)
- [Copies of idle conversations](idle-conversations.md)
- [What a cached turn costs](turn-cost.md)
- [Bugs in the KV cache and its privacy](kv-cache-bugs.md)

## The scheduler

- [The scheduler that measures](scheduler.md)
- [Explicit states and pure decisions on the entry node](scheduler-states.md)
- [A scheduler that stays stable at full size](full-size-scheduler.md)
- [An entry node's work follows its own traffic](subscriptions.md)
- [A starved entry node takes its work in batches](backpressure.md)
- [Fair admission](admission.md). Partly superseded by [priority-classes.md](priority-classes.md).
- [Where prompts wait](backlog.md). Partly superseded by [scheduler.md](scheduler.md).
- [Priority classes](priority-classes.md)
- [Keeping a request at its site](sites.md)
- [When to move a stream](failover-policy.md). Superseded by [scheduler.md](scheduler.md).
- [How many suspected requests run together](suspect-overlap.md)
- [Replaying most streams at once](mass-replay.md)
- [Bugs in admission, quotas and recovery](scheduler-bugs.md)

## Requests and takeovers

- [Drivers, takeovers and provisional ends on the log's groups](drivers-on-groups.md)
- [A takeover attaches to the running attempt](takeover-attach.md)
- [A resume does not wait for the request log](resume-before-read.md)
- [The stall timer and the wait at a takeover](takeover-timing.md). Partly superseded by [takeover-attach.md](takeover-attach.md).
- [Slow entry nodes create no work](entry-stalls.md). Partly superseded by [drivers-on-groups.md](drivers-on-groups.md).
- [Token ids in a resume](resume-state.md)
- [Bugs in drivers, takeovers and refusals](requests-bugs.md)

## The request log

- [Replicating the request log in groups with agreed views](request-log-groups.md)
- [View changes under load](view-change-load.md)
- [How many view changes run together, and reads during a seal](view-change-pacing.md)
- [What an absent row proves to an old disk](old-disk-evidence.md)
- [Merging two histories of a group](request-log-merge.md)
- [Every place where the request log's protocol deletes a row](request-log-deletions.md)
- [What a store deletes, and its proof](store-deletions.md)
- [Indexes, digests and triggers have no checksum](request-log-derived-structures.md)
- [What to do with a key that can be neither found nor excluded](unknown-idempotency-keys.md)
- [A model of the request log's protocol](request-log-model.md)
- [Importing formats 1 to 3, and backups](request-log-migration.md)
- [Request log format 2: fsyncs, clocks, checksums and erasure](request-log-integrity.md). Its clocks and repairs are superseded by [request-log-groups.md](request-log-groups.md).
- [The cost of the request log](request-log-speed.md). Its protocol is superseded by [request-log-groups.md](request-log-groups.md).
- [Replicating and repairing the request log](request-log-replication.md). Superseded by [request-log-groups.md](request-log-groups.md).
- [Agreed outcomes](agreed-outcomes.md). Superseded by [request-log-groups.md](request-log-groups.md).
- [Bugs in the request log](request-log-bugs.md)

## The HTTP API and its clients

- [Writing tokens to clients](http-streaming.md)
- [What an entry node's work grows with](entry-node-costs.md)
- [Bounding what a request can cost](http-request-limits.md). Its rule for unknown parameters is superseded: they now get 400.
- [Output limits and item references](client-defaults.md). Its output limits are superseded by [kv-tiers.md](kv-tiers.md).
- [How the client leaves a failed entry node](client-failover.md). Partly superseded by [silent-entry-node.md](silent-entry-node.md) and [drivers-on-groups.md](drivers-on-groups.md).
- [Detecting a silent entry node from measurements](silent-entry-node.md)
- [Coding agents: the Messages API, and tools that are no functions](client-formats.md)
- [The logprobs of a prompt](prompt-scoring.md)
- [Bugs in the HTTP API](api-bugs.md)
- [Bugs in the Python client and the proxy](client-bugs.md)

## Prompts, tools and schemas

- [Prompt encoding](prompt-encoding.md)
- [Tools and grammars](tools-and-grammars.md). Partly superseded by [schema-compiler.md](schema-compiler.md) and [grammar-isolation.md](grammar-isolation.md).
- [The formats of calls, and what follows a result](tool-call-formats.md)
- [The schema compiler](schema-compiler.md)
- [Grammar work outside the forward pass](grammar-isolation.md)
- [Caches of schemas and grammars](grammar-caches.md)
- [Sampling](sampling.md)
- [Bugs in prompts, tool calls and output text](output-bugs.md)
- [Bugs in JSON schemas and grammars](schema-bugs.md)

## Models

- [The synthetic model's forward pass](synthetic-model.md)
- [A real model whose replay equals its decode](reproducible-arithmetic.md). Its arithmetic is superseded by [kernels.md](kernels.md).
- [Fast kernels with the same bits everywhere](kernels.md)
- [4-bit weights, published blocks and AMX](integer-matrices.md)
- [Attention at long contexts](long-context-attention.md)
- [Mixtures of experts](mixtures-of-experts.md)
- [Reading GGUF files and FP8 checkpoints](quantized-checkpoints.md)
- [Loading a stage](weight-loading.md)
- [The caches of a model's code, files and tokens](model-caches.md)
- [Comparing with llama.cpp](llama-cpp-comparison.md)
- [Bugs in model files and loading](model-bugs.md)

## Operations

- [Diagnosing the cluster for the dashboard and `status`](cluster-diagnosis.md)
- [API key files, reloads and team limits](api-keys.md)
- [A request's timeline](request-timeline.md)
- [One utilization figure](utilization.md)
- [Bugs in commands, status and keys](operations-bugs.md)

## Testing

- [The simulator](simulator.md)
- [Real faults on one machine](fault-injection.md)
- [Fault scenarios on real processes](fault-scenarios.md)
- [The scheduling gate, and degraded nodes](scheduling-gate.md)
- [The load generator and its verdicts](load-generator.md)
- [Measuring 25 cases in 45 minutes](benchmark-harness.md)
- [The promises, checked with a separate client](independent-check.md)
- [Tests that had been loosened](loosened-tests.md)
- [Bugs in tests and `verify`](testing-bugs.md)

# Bugs in tests and `verify`

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## The test of a late replacement failed on saturated cores

- **Found by:** The project's CI.
- **Symptom:** `test_streams_resume_within_5_seconds_of_a_replacement_that_joins_40_seconds_late[prefill]` took 6.35 s.
- **Cause:** Its logs show the new epoch after 0.9 s, and every interrupted stream resuming within 1.3 s. Four prompts still
  needed their prefill, which ran at about 900 positions/s, because seven other clusters shared the machine (load average 45).
- **Fix:** `.ci/run` gives that file a phase of its own. The test's limits and workload are unchanged.
- **Cost:** About a minute of CI.

## The 480-process test fails now and then

**Found by.** The project's own records.

**Symptom.** `test_480_unpinned_stages_complete_900_streams_and_create_no_work` failed in CI once in each of its cases,
after passing locally. Those logs are not available. One earlier failure had 38,154 sockets, against a limit of 35,000,
and a false death.

**Cause.** Not established. The test passes or fails with the host's spare CPU time. By reading, three fixed timeouts
still turn slowness into work: 5 s for a pipeline's status, 6 s for a step of a handshake and 3 s for a suggestion. A
node's record shows its stalls only seconds after they begin, so the guards that read it act late. Each moved stream
then opens connections between new pairs of stages, and a connection to a live peer is never closed, so the socket count
only grows.

A run with 40,121 sockets had 573 moves with the reason `rebalance`, and two with 21,618 and 25,212 had none.
A move may choose any pipeline, not only one of the
five standby candidates, and a new pair of pipelines costs at least 16 sockets. The [bursts of gossip about stalls](scheduler-bugs.md#open-a-run-of-64-stages-on-one-core-slowed-down-sixfold)
open only short-lived connections, but may cause such moves.

**Fix.** None: the bug is open. Closing idle connections would bound the sockets, but a close is reported as a loss of
messages, which ends an epoch. No run was made to confirm these causes.

**Tests.** Both cases are expected to fail, not strictly. Their limits and workload are unchanged.
Wrong text, a superseded epoch or a node's exit still fails them, and so does `durability` if all streams completed.
[Long pauses](requests-bugs.md#open-streams-pause-for-minutes-when-all-entry-nodes-are-starved) do not.

**Cost.** A regression at this size no longer fails CI. The figures are printed.

### Takeovers with no fault

A run with 30 pipelines, 4 entry nodes and 450 streams on 8 shared cores had 151 takeovers, all with the reason `resume`.
Runs with 10 and 16 pipelines had none. The Python client had suspected a live entry node four times, in the first 22 s of
the load, and each suspicion moves all of that client's streams on the node. Twice a probe had just failed, which skips
the wait that an open port earns. Twice that wait was under 2 s, because the client had recorded almost no stall: it
measures stalls against its fastest probe. All streams completed with the right text. Both causes
[are fixed](client-bugs.md#the-client-left-entry-nodes-that-were-only-short-of-cpu-time).

## `verify` passed a run that lost every request

- **Found by:** An independent tester (a model).
- **Symptom:** All disks were wiped during `bench`, and `durability` passed.
- **Cause:** The final lookup ignored every error but 404, and every status but `completed`.
- **Fix:** The history records the final status. Another status than the streamed one fails, and a lasting 503 is
  `untested`.
- **Test:** `test_request_that_is_unavailable_at_the_end_leaves_durability_untested`
- **Cost:** `bench` retries for up to 10 s at its end.

### A provisional end whose status follows later

With two entry nodes, one was killed, two streams ended provisionally on the other, and that one was killed 60 ms after the new
store had joined. Both requests ran again without a client, and had their outcome 8 s after the first kill. The final lookup came
about a second earlier, and found no stored text. An orphan now waits 2 to 4 s for its client, where it waited 0.5 s. The lookup
therefore waits for the outcome of a provisional end, until 30 s after that end.

## `verify` failed logs that began after the wiring

- **Found by:** An independent tester (a model).
- **Symptom:** With rotated logs, a run without faults failed `epochs`.
- **Cause:** Processing without an `epoch_started` always counted as a violation.
- **Fix:** It is one only after an event that shows the log to be complete. Before that, the epoch is checked with the
  members that are known.
- **Test:** `test_logs_may_begin_inside_an_epoch`
- **Cost:** None.

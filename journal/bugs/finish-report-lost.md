# `request_finished` was missing after a crash

- **Found by** the project's own records.
- **Symptom.** With 200 to 400 ms links, one SIGKILL left 2 to 5 of 60 requests without the event.
- **Cause.** The members granted the report to a node that died before the grants arrived, and nobody claimed it again.
- **Fix.** A claimant closes its claim after the event. A member replaces an open claim once the claimant's port refuses or
  has another process, and after 10 minutes of silence.
- **Rejected.** Replacing a claim after a few seconds of silence counts twice in an ordinary partition. Claiming from the
  decided rows does so whenever a member catches up.
- **Tests.** `tests/entry/test_finish_reporting.py`.
- **Cost.** One more message to each member for a batch of outcomes.
- **Remains.** Claims are in memory, so the loss of most entry nodes within a round trip still loses or repeats an event. The
  event and a row are two writes, so saving the claims would narrow that to one fsync, at two more fsyncs for a request,
  and not close it. That was not built.

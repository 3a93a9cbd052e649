# `stage_unavailable` comes late after a resume, and while stages restart

**Found by** an independent tester (a model), and the project's own records. **Open:** both fixes were undone, because another independent tester
(a model) showed that they refuse early. That loses a stream, which is worse. The strict xfails are in `tests/entry/test_late_refusals.py`, and the
early refusals have tests in `tests/entry/test_early_refusals.py`.

## A resume of a refused request waits another 60 s

**Cause.** A client that is ahead of the recorded failure is taken for one from a partition, and its request runs again.
Nearly every client of a killed entry node is ahead.

**What failed.**

- Returning the recorded failure whenever the node has no usable pipeline (8e65d770). That refused a client which
  resumed just as a partition ended, and `tests/entry/test_agreement.py` caught it.
- Estimating the time of the client's last token from its lead and an idle pipeline's token time (5e0bce0b). Under load that is a lower
  bound: after a partition of 90 s, 15 of 15 streams were refused 0.2 s after their last token.

No lead is small enough to be evidence, since a cut-off node may just have finished a long prefill. The client would have to return the time of its last token. That is untried.

## Restarting stages delay the refusal to 65 s

**Cause.** A discarded replay is counted only when the next one opens.

**What failed.** Counting the next replay as lost while it runs (8e65d770). The refusal came after 61.2 s, but a prompt of 20 s was refused after outages of 35 s in all,
while a healthy pipeline advanced it. At the deadline, a replay that will succeed looks like one that will be lost. Refusing at the next loss is
late too (63 s with a restart every 9 s), and assumes that no copy of the replay's blocks survives.

**Rejected.** Counting all time after a loss, which would refuse any prompt whose replay takes over 60 s.

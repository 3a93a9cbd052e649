# `stage_unavailable` came late after a resume, and while stages restarted

**Found by** an independent tester (a model), and the project's own records. The tests are in
`tests/entry/test_late_refusals.py`.

## A resume of a refused request waited another 60 s

**Cause.** A client that was ahead of the recorded failure was taken for one from a partition, and its request ran again.
Nearly every client of a killed entry node is ahead.

**Fix.** If no pipeline and no driver can advance it, its timer continues from the client's last token. That time is
estimated from the client's lead and the timeline's token time. If it has expired, the client gets the recorded failure.
Of 60 resumes, none waits over 3 s, instead of all.

**What failed.** Returning the recorded failure whenever the node has no usable pipeline. That refused a client which
resumed just as a partition ended, and `tests/entry/test_agreement.py` caught it.

**Cost.** The estimate is for an idle pipeline. A client that leaves a busy side of a partition can be refused under 60 s
after its last token, if the other side has recorded the failure and still has no pipeline. Drafts make it later.

**Unchanged.** A client that is ahead and resumes before the refusal restarts the timer once, because no node knows when
it got those tokens. That delays the refusal by as long as the client took to resume.

## Restarting stages delayed the refusal to 65 s

**Cause.** A discarded replay was counted only when the next one opened.

**Fix.** After one discarded replay, the next counts while it runs, until it has lasted longer than any discarded one.
The refusal came 61.2 s after the first loss.

**Rejected.** Counting all time after a loss, which would refuse any prompt whose replay takes over 60 s.

**Cost.** A replay that would have been the first to succeed can be refused, if 45 s have already counted.

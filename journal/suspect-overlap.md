# How many suspected requests run together

A request fails at its fourth crash, so that crash must have only one suspect. Running all suspects alone from the
second crash [broke the 30 s](bugs/two-losses-serialize-streams.md). Only the last option was built and measured.

| Option | Result |
|---|---|
| Count only crashes of one stage index | Two losses of one index would still serialize all streams. |
| Isolate only the last retry | The same pause would follow three losses. |
| Double the group after each success | A third loss could hit half of the streams, which then run one at a time. |
| Groups of the square root | The pause would still grow with the number of streams and the ring time. |
| Start all within 10 s, at an even rate | Chosen. The last of 40 streams resumes after 19 s instead of 81 s. |

An even rate gives the smallest groups that meet the deadline, needs no estimate of a round's time, and changes nothing
where one at a time is fast enough.

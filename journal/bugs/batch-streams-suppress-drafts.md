# Batch streams took the drafts from an interactive stream

**Found by** an independent tester (a model). Over links of 200 ms, it fell from about 7 to 2.5 tokens/s beside 60 batch
streams.

**Cause.** The token gate gave lower classes all capacity that was idle without drafts, and the draft threshold then
counted their delay as a cost.

**Fix.** The threshold counts only the highest class, and the gate counts that class's mean drafts as load. The stream had
7.5 tokens/s alone, and 8.2 beside the batch streams.

**Test.** `tests/pipeline/test_draft_priority.py`.

**Cost.** Lower classes lose what the drafts take. Simulated, with 60 batch streams over links of 200 ms, in tokens/s: one
interactive stream rose from 2 to 7 and the batch class fell from 141 to 107; twelve rose from 28 to 72, and it fell from
143 to 88. Over links of 2 ms, nothing changed.

**Not examined.** The tester saw once that a lone stream gets no drafts if the links turn slow within an epoch.

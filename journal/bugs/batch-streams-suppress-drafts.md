# Batch streams took the drafts from an interactive stream

**Found by** an independent tester (a model). Over links of 200 ms, it fell from about 7 to 2.5 tokens/s beside 60 batch
streams.

**Cause.** The token gate gave lower classes all capacity that was idle without drafts, and the draft threshold then
counted their delay as a cost.

**Fix.** The threshold counts only the highest class, and the gate counts that class's mean drafts as load. The stream had
7.5 tokens/s alone, and 8.2 beside the batch streams.

**Test.** `tests/pipeline/test_draft_priority.py`.

**Cost.** The laps of lower classes include those drafts.

**Not examined.** The tester saw once that a lone stream gets no drafts if the links turn slow within an epoch.

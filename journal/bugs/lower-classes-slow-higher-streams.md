# Streams of a lower class slowed or paused higher streams while the higher class had prompts

**Found by** an independent tester (a model). With a fixed cost for each pass, four default streams got 1.6 tokens a second beside 200 batch
streams, and 4.8 without them. Beside 478 batch streams, they paused for 43 to 48 s. Release 0.5.0 did the same.

**Cause.** A prompt of a higher class takes the lower streams out of the plan, so the micro-batches shrink to the size that the higher streams need.

- The lower tokens that had already passed the gate stayed in the one FIFO queue, and left it two at a time.
- The tokens of the minimum share joined that queue too, and took most of its slots.
- Without higher streams, each of those tokens had a pass of its own. That halved the prompts' rate, and batch streams waited 14 s.

**Fix.** A new plan returns unsent tokens to the gate. Tokens of a minimum share join a pass in addition to its planned size, up to the size that
would be best for all streams. They get passes of their own only as often as the share pays the fixed cost, and those do not count against the
decode window. The gate's clock no longer loses time between slow passes, and plans a round of 9 s, because one of 10 s left no margin.

| Real processes: tokens a second (longest gap) of a higher stream | Before | After | Without lower streams |
|---|---|---|---|
| 4 default beside 200 batch | 1.6 (1.5 s) | 5.0 (0.48 s) | 4.9 |
| 4 interactive beside 30 default and 30 batch | 2.1 (1.1 s) | 13.6 (0.08 s) | 14.1 |
| 3 default beside 478 batch | Under 0.05 (47.7 s) | 4.8 (0.24 s) | 4.8 |

The longest gap of a batch stream fell from 51 s to 9.4 s. Without a fixed cost, a micro-batch still has one token.

**Test.** `tests/pipeline/test_minimum_shares.py`.

**Cost.** Where the 10 s bound decides a class's rate, the class takes a ninth more.

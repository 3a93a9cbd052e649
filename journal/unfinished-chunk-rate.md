# An almost idle pipeline refused a prompt that "would wait 822.2 s"

- **Found by:** An independent tester (a model), once. Reproduced in the simulator and on real processes.
- **Symptom:** At the start of a backlog, the time for one position read up to 1 s instead of 1 ms, and a prompt got 429.
- **Cause:** If no chunk finished between two heartbeats, the achieved rate charged that whole interval to one position.
  The ring also counted as full if only the previous prompt's last chunk was in flight, so the next prompt's first round
  trip was charged to one chunk. That alone made the time 7.5 times too long on 8 stages.
- **Fix:** The interval is divided by at least the positions of the oldest chunk in flight. A prompt that finds fewer chunks
  than stages is measured from the return of its first chunk.
- **Test:** `tests/pipeline/test_prefill_rate.py`
- **Cost:** After a gap in the backlog, a slowdown shows in the rate one round trip later.

# Changing the model in place

**Problem.** An entry node had one tokenizer and a planner one fingerprint, so a new revision needed a second fleet.

**Design.**

- A second table, `[previous_model]`, read at start. A reload on SIGHUP would save a rolling restart of the entry nodes,
  which already fails no request, and would load a tokenizer beside running streams. It was not built.
- One planner plans every model in turn. One planner for each model would let two choose the same pipeline number.
- A request uses `[model]` until its estimated first token takes twice that of `[previous_model]`. Sending all to the new
  model would overload its first pipeline, and equal shares would not prefer it.
- The last pipeline of a model asks the entry nodes for that model's request count, and the question itself stops new
  ones. A stage's own count misses queued requests. A 512-token answer at 75 ms takes 38 s, which SIGTERM's 25 s cannot
  cover, so `stagewire drain` waits before that limit starts.

**Wrong guess.** "With no usable pipeline of either model, use the new one." A restarted entry node has no status yet,
and bound requests to a model that had no node. They waited up to 3.9 s in the simulator, only because its replacement
is that quick. The choice now falls back on member records, and the longest wait in 10 runs was 0.11 s.

**On real processes,** `tests/scenarios/test_model_change.py`: 3 pipelines of 4 stages and 3 entry nodes, all restarted
in random order under 12 `chat` streams, at a load average of 48 on 32 cores. All 120 requests completed, 88 of them on
the old model. The longest token gap was 0.28 s. The longest first token was 4.25 s, and 3.7 s before the first restart.
A second run, at a load average of 76, completed all 115 requests, with a longest wait of 5.1 s.

## One model's load counted against the other

An entry node had one usage table, one prefix index and one backend for outage estimates. With a limit of four streams,
four of the old model made the new model's idle pipeline refuse every request. A prefix cached for one model counted as
cached for the other, and an unmeasured previous model was priced with the new model's activations. 8fb4d70 gives each
fingerprint a `ModelPool`. `tests/scheduler/test_model_pools.py` shows all three.

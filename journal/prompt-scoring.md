# The logprobs of a prompt

lm-evaluation-harness scores a continuation by sending token ids with `echo` and `logprobs`. Both got 400, so no
log-likelihood task could check a deployment's accuracy.

| Option | Cost |
|---|---|
| The last stage scores each position of a prefill | Not built. It is the fastest, but needs a new result message, a bypass of the prefix cache and of standby copies, a rule for partial results after a failover, and a new field in the request log. |
| Score the prompt as forced output tokens | Chosen. The prompt is the first token, and the sampler returns the others with their logprobs. Storage, resumes and failovers work as for any token. |

A forced token is a draft that is always right, so the first stage sends up to 31 in a lap.

A prompt of 1,000 random tokens on SmolLM2-135M, 2 stages on 3 cores, three alternating runs on a loaded host:

| Way | Seconds |
|---|---|
| A plain prefill, which scores nothing | 1.2, 1.0, 1.3 |
| Forced tokens without drafts | 12.0, 15.5, 12.8 |
| Forced tokens as drafts | 2.1, 3.7, 2.2 |

At first the threshold for drafts rose above 1 after long accepted runs, and a fifth of the tokens went in laps of their
own (3.9 to 9.9 s). The rest of the gap to a prefill was not profiled. A prefill computes no logits for these positions,
and keeps both stages busy, while a lone stream's lap uses one at a time.

The logprobs were bit-identical with and without drafts, and the last equalled that of a plain request.

**The harness drops the last logprob**, which it takes for the generated token's. An end of sequence was no token here, so
a continuation that the model would end would have lost its last term, with no error. After forced tokens, the end of
sequence is therefore returned as a token.

**The first decoder of token ids accepted strings and lists in one type.** A body of 2.7 million empty lists and one string
then took 3.4 s, because the string exempted it from the count of commas. Text and ids now have separate decoders: 0.05 s.

`benchmarks/evaluation_harness.py` with SmolLM2-135M-Instruct, 144 requests through the proxy, one stage and one entry node killed:

| Score | transformers, float32 | Cluster |
|---|---|---|
| Accuracy, normalized accuracy | 0.875, 0.792 | The same |
| Exact match | 0.292 | The same, with equal texts |
| Word perplexity | 70.760 | 70.763 |

The largest difference in a continuation's or a text's logprob was 0.0033.

What remains: the choices of one question each score the shared context again, and a request has one prompt.

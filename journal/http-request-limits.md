# Bounding what a request can cost

Its rule for unknown parameters is superseded: they now get 400.

Requests share an event loop with the streams and with the failure detector. An 8 MiB body must neither stall that loop
nor expand without bound. Figures are single runs of `python -m benchmarks.http_api` on a shared, busy machine, with
30,000 tokens/s offered to 900 streams.

## Parsing

A thread alone does not isolate a tokenizer written in Python, because it holds the GIL. So the work is bounded first:

- Long text is tokenized in slices, and refused once the count passes the context. That needs no knowledge of the
  tokenizer's longest token, and a prompt padded with whitespace is still accepted.
- Top-level values stay undecoded until a typed decoder reads them, and a count of quotes bounds the number of objects.
- Bodies above 16 KiB are parsed on one thread, so only one is expanded at a time.

A client that sent 8 MB prompts without pause had each refused within 210 ms, and delayed tokens by at most 35 ms.
32,000-token prompts delayed them by at most 19 ms.

## Uploads

All bodies share a budget of 64 MiB. Refusing the newest upload would let stalled ones block everyone, so the largest
unfinished upload is refused. I expected that budget to bound the memory. It did not: uvloop reads up to 256 KB from every
ready socket before a handler runs, and aiohttp reads a refused body at full speed to discard it.

With 1,000 clients that each send all but the last byte of 1 MB (RSS with streams only: 88 MiB). Each pair of rows ran
side by side:

| Design | Tokens/s | Longest token delay | RSS |
|---|---|---|---|
| The budget alone | 5,234 | 2,657 ms | 567 MiB |
| Plus reads of 32 KiB | 7,460 | 3,552 ms | 354 MiB |
| The same, second pair | 19,989 | 1,077 ms | 265 MiB |
| Plus at most 8 reads per loop iteration, discarded bodies included | 29,969 | 347 ms | 266 MiB |

The cost is slower uploads while many are in progress: with 100 clients of 8 MB, refusals fell from 57 to 29 per second.

## Unknown parameters

Refusing every unknown field breaks front ends that add their own. Ignoring them all turns `max_token` into a silent
512-token answer. The parser refuses the OpenAI and vLLM parameters that would change the answer, and near matches of
supported names, and ignores the rest.

Re-saved copies of a request file showed two faults: `6.0` was refused as a token limit, and a message without a
`content` key was read as empty. Both are fixed. Decomposed Unicode gives another answer than composed, as the model's
tokenizer defines.

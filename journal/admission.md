# Fair admission

## Problem

Under overload, first come, first served gives capacity to whoever sends most. A fixed quota per user leaves capacity
idle, and refuses the busiest Zipf user under normal load.

## Choice

Admit everyone up to 90% of the capacity. Above that, admit only callers below their max-min fair share, first among API
keys and then among a key's users. Each entry node applies the shares to its own part of the load, so they exchange no
per-user counts. (Superseded: they now report them once a second.)

Measured with the Poisson model in `tests/entry/test_admission.py`: 3 times overload, 256 streams, 3 entry nodes.

| Heavy user's part of the arrivals | Policy | Light requests admitted | Heavy user's streams | Capacity used |
|---|---|---|---|---|
| 50% | No reserve | 33% | 50% | 99.8% |
| 50% | 10% reserve | 59% | 3% | 93% |
| 90% | No reserve | 34% | 90% | 99.8% |
| 90% | 10% reserve | 100% | 60% | 90% |

In the second row the light users alone offer 1.5 times the capacity, so 67% is the ceiling. The idle reserve should cost
no tokens/s, because 15 streams already saturate a pipeline.

## Wrong guess

The heavy user was expected to hold under 5% at any size. With 32 streams the reserve is 3, the load often dips below
it, and the heavy user holds 13%, or 4 streams. Preventing that would need refusals while capacity is free.

## A key's quota reserved a whole context

Once a request without a limit could use the rest of the context, charging `max_tokens` in advance blocked a key of
6,000 tokens a minute while one request of 100,000 ran. Since d003813 a stream is charged its tokens so far
and the same sliding reserve of 1,024 as its KV blocks. In a simulated hour of 5,000-token answers, the key's usage stays
within six answers of its rate (`test_token_rate_holds_when_answers_are_longer_than_their_reserve`).

Rejected without a measurement: no reserve, because a key could then start hundreds of short prompts in one second;
and slowing a key's running streams, because that would break the promised gap between tokens.

## Open: a burst on a cold cluster is near the limit of the rate check

`test_120_chat_prompts_at_once_on_8_idle_pipelines_are_not_refused` with nine entry nodes gets one 429 on some seeds, for
a predicted wait of 11 or 12 s against the limit of 10 s. That was seed 9 of seeds 2 to 9 at 8974683, and seed 1 of 1 to 5
at 2a807e4, where the rules of before 131934e refuse too. An untested guess: the confirmed rate is an exponential mean
over 2.5 s that starts at zero, so it is still 14% too low when the 5 s of admission end.

# Fair admission

Partly superseded by [priority-classes.md](priority-classes.md).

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

## The confirmed rate was checked on one pipeline only

`test_120_chat_prompts_at_once_on_8_idle_pipelines_are_not_refused` with nine entry nodes got a 429 on some seeds, as in
0.4.3. Admission chose the cheapest pipeline by its own estimate, and only then checked the confirmed rate. A prompt that
overtakes others makes the longest backlog cheap, but that check counts the overtaken inputs too. On seed 5, three prompts
of 4,100 tokens chose a backlog of 12,000 positions until their 5 s ended, and were refused for a wait of 10.6 s. Another
pipeline had 4,800 positions. Now the choice is among the pipelines that pass both checks, and no limit has changed.

| Simulated case | 3631990 | Fixed |
|---|---|---|
| That test, seeds 1 to 12: seeds with a 429 | 2 | 0 |
| Its longest admission, of the allowed 4.9 s | 4.9 | 4.2 |
| 50 `chat` prompts on five unequal links: longest first token (s), seeds 1 to 3 | 18.8, 18.3, 22.8 | 18.9, 19.8, 23.0 |
| The same on six links that share 900 positions/s: mean and maximum of that over 42 seeds | 24.0, 30.2 | 23.9, 30.2 |

The last row emulates shared cores, for which the check exists: every 0.1 s, the rate is divided among the busy pipelines.
One seed of each version misses 30 s by 0.2 s there, which was not traced.

The first guess was that the confirmed rate, an exponential mean over 2.5 s, is still 14% too low after 5 s. It is low, but
was left so: a higher rate would admit more on shared cores, and would leave the choice wrong in a warm cluster.
`test_prompt_that_is_late_at_the_confirmed_rate_of_the_cheapest_pipeline_takes_another` has that case.

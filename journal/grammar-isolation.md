# Grammar work outside the forward pass

## Problem

The last stage compiled grammars and computed masks inside the shared pass. llguidance's fuel does not cover the parsing
of a regular expression: 10,000 times `\p{L}` under `(?i)` took 4 s, and 10,000 times `[\S]` over 25 s. Its default limits
also ended accepted requests: 500 optional properties need 2,007 items in a row, and the limit is 2,000.

## Decision

- The entry node parses patterns itself, charges all work to one budget, and walks each pattern for 8 masks with limited
  fuel. All three count work, not time. The stage has 8 times the fuel. This is a trial and no proof: a pattern that only
  explodes in states that the walk misses ends with `generation_failed`.
- The next mask starts when a token is selected, so it is usually ready after the trip around the ring. Otherwise the
  sample is a future, and its token follows in a `BatchFinished` of its own.
- Compilations, slow masks and quick masks have a thread each. Lexer states grow by about 100 MiB for each second of slow
  masks, so past one second in all the largest matcher is rebuilt. The rebuilt states and quick masks are not counted,
  and only llguidance's limit of 250,000 states for each matcher bounds them.
- API keys take turns on the entry node's parser thread. The compiler yields the GIL about every half millisecond.

These budgets missed some work, so compilation has since moved to [a child process](schema-bugs.md#one-schema-blocked-other-users-requests).

Wrong guesses: that each consumed token gets fresh fuel (it uses what the last mask left, so a replay in one call failed),
and that consuming releases the GIL (that call held it for 220 ms). A replay now computes a mask every 16 tokens and yields
after each. A mask for every token has gaps of 3 ms, not 15 ms, but repeats all of the original work.

## Figures

SmolLM2 in 2 stages, a local cluster on a heavily loaded machine. Tokens/s of each of two plain streams, while one client
repeats a request for 5 s. Three alternating runs. The machine's load moves even the first row, and rose during the last
three cells of the third new run.

| The other client's schema | 0.3.0 | Now | Its result, before and now |
|---|---|---|---|
| No client | 85, 103, 82 | 106, 98, 86 | |
| One string property | 96, 86, 76 | 102, 86, 50 | An answer |
| `^(\S+\s+){0,99}\S+$`, `maxLength: 500` | 51, 60, 51 | 83, 88, 82 | An answer. With 1,000, 0.3.0 exhausts its fuel, and now it is a 400. |
| `^(.{1,30} ?){1,200}$` | 45, 62, 51 | 91, 88, 88 | `generation_failed`, now 400 in 0.1 s |
| 500 optional properties | 29, 38, 31 | 93, 87, 72 | `generation_failed`, now an answer |
| 10,000 times `\p{L}` | 61, 74, 60 | 103, 84, 55 | An answer, now 400 in 0.01 s |

With four such clients, one run. Each cell has tokens/s, the longest gap, and the last stage's memory so far.

| Schema | 0.3.0 | Now |
|---|---|---|
| No client | 67, 0.02 s, 413 MiB | 57, 0.02 s, 415 MiB |
| The pattern with `maxLength: 500` | 22, 0.09 s, 486 MiB | 42, 0.05 s, 481 MiB |
| `anyOf` of 1,500 lengths | 8, 0.30 s, 515 MiB | 50, 0.05 s, 483 MiB |
| A `const` of 20,000 characters (now 400 in 1.4 s) | 17, 0.19 s, 687 MiB | 68, 0.03 s, 483 MiB |
| 10,000 times `\p{L}` under `(?i)` (now 400) | 13, 4.99 s, 1,100 MiB | 71, 0.02 s, 484 MiB |

The rows with a 400 show the gain of the entry node's checks by themselves. Those that are still answered, the pattern
with `maxLength` and the `anyOf`, show that of the threads.

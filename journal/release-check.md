# The check of release 0.5.0

The protocol version is 8. The request log's format is 4, since 572ccb4, and its views gained a last field in d5ca588. The open bugs are in
[the known issues](../docs/known-issues.md), and the figures with their methods in [performance](../docs/performance.md). Every tester and reviewer below is
a model that had not written the code.

## The promises

Two testers recorded what clients sent and received on real processes, with up to 9 entry nodes, drafts, relays, sites, cached conversations of up to 24,000 tokens
and the upgrade from 0.4.3. Their checkers caught all 18 and all 23 planted violations.

| Commit | Requests | Faults |
|---|---|---|
| bbbe7c7 and cf7cff4 | 15,093 | 562 |
| 57008df and e1bb244 | 23,555 | 994 |
| d7e2ed1, the release's source | 4,658 | 291 |

| Promise | Verdict |
|---|---|
| Durability | Held. A lost majority gives 503 until `forget`, where 0.4.3 answered. |
| Output | Held. A schema's bounds can still change a number. |
| Epochs | Held, by the stages' own logs. |
| Refusal | Held, after 60.6 to 61.7 s. Time without an entry node does not count. |
| Resume | Held in those runs and on 480 machines. **It fails** for several long conversations whose copies are at other sites, for a context that loses every copy, and in the other [pauses of over 30 s](../docs/known-issues.md#pauses-of-over-30-s). |

The checkers accept a 503, a provisional end and a second id for a key while a majority may be lost. They found one regression of this release's last changes,
[a prompt without a key that ran twice](loosened-tests.md), and a wrong `cached_tokens`. Both are fixed. Neither tested power loss, damaged disks, clock faults or `forget`.

## Other checks

| Check | Commit | Result |
|---|---|---|
| 204 regression scripts, of which 11 are adapted to the new request log or its 503 | 74a2bd8 | 203 pass. The one that destroys every copy of a long context pauses for 48 s. On 748385a and fewer cores, one more missed 30 s by 0.5 s, and one got 429. |
| Data of d8d7149, 7aa0ddd and 1249c53, after SIGTERM and SIGKILL | e2baa5e | All 9 cases open whole. |
| The examples of 0.4.3's documents | e2baa5e | All 12 checks pass. |
| The README in a fresh clone, on 2 cores without root | 74a2bd8 | Passes. `make test` takes 6:54. |
| 14 rented networks | 74a2bd8 | 12 served every prompt. On saturated cores, two failed 1 and 3 of 30 prompts, whose errors were not kept. They then passed four runs each. |
| The replacement of all entry nodes behind a proxy | 74a2bd8 | Failed, and passes since [e2d76fa](client-bugs.md#a-new-proxy-learned-of-no-entry-node-for-5-s). |

## Targets that performance.md does not list

| Target | Measured |
|---|---|
| The request log and the drivers have under 5,890 lines | **About 8,700** |
| Its rules fit on one page | **The page has 2,100 words.** |
| 900 streams of one killed entry node continue within 1 s | **1.9 to 2.9 s** |
| A third cut off, simulated: 5; 25 s | 4.1; **25.5 s** at worst ([mass-replay.md](mass-replay.md)) |
| A site's streams continue 1 s after their clients notice | **1.3 s** (p50) with 1,440 simulated machines, and 0.5 s with 72 ([scale.md](scale.md)) |
| Chaos passes `verify` with half of the stages behind relays | Three of three runs. **Two more failed** on contended cores, with first tokens after 30.5 and 31.5 s. |

## Existing tests that changed

`git diff --diff-filter=MDR 1249c53 -- tests` lists them. [loosened-tests.md](loosened-tests.md) has each assertion that the request log's rebuild weakened, and why.
A reviewer checked that rebuild's tests and every later change up to 4537598. These are less strict than at bbbe7c7:

- `test_first_stall_of_one_node_moves_no_stream`, an xfail, was deleted and not fixed. A client cannot tell a first stall from a freeze, and now leaves both.
- `test_streams_spread_over_the_regrouped_pipelines_after_a_mass_loss_only` allows 8 streams instead of 7. Old and new code both give 8 on 3 of 20 seeds, and a strict xfail keeps 7.

Only their author checked three later changes: the tests of 51068ff went with its revert, which made the case without a key an xfail, that change's quota test was deleted,
and the scenario with full disks refills them again.

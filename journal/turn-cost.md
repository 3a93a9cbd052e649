# What a cached turn costs

A turn of a 110,000-token conversation adds about 875 tokens. `benchmarks/conversation_turns.py` sends such turns, with
SmolLM2's tokenizer and template, 253 messages of source code, and synthetic stages with rows of 8 KiB.

## Where the time went

At 38c6a48 the first token took 333 ms on four shared cores. The floor is 44 ms of configured prefill and 10 ms of decode.

| Part | Milliseconds | Depends on |
|---|---|---|
| The tokenizers library | 180 | The whole prompt |
| Marking and finding control tokens, two renderings, passes over the ids in Python | 58 | The whole prompt |
| The rest of the entry node: log, hashes, messages | About 40, partly after the attempt has opened | The whole prompt |
| The stages | About 60 | Mostly the new tokens. Keys and pins take 10 to 15. |

The fault gap at 110,000 tokens was already 45 to 62 ms for one stage. With its copy lost too, it was a whole replay.

## The token cache

| Option | Why not |
|---|---|
| Tokenize each message alone | The ids depend on the template's text around it. |
| Match the longest earlier text, and tokenize from a few tokens before its end | No bound on those few is exact for every pre-tokenizer. It also fails if a template rewrites early turns. |
| A cache on each entry node | With 9 nodes in a site and turns that rotate, most turns would miss many segments, and each node would hold 880 MB. |
| Render, fetch the missing segments on the event loop, render again | Rendering is a third of what remains. |
| **Split at control tokens, and keep each namespace's segments on one node of the site** | Chosen. |

The library splits at added tokens before it normalizes, so that split is exact. A segment includes the tokens at both of its
ends, which covers stripped whitespace, `single_word` and a prefix that only the first text gets. 90,000 random chats over 600
random tokenizers gave the ids of a whole encoding. The parser's thread blocks for the lookup. Its timeout is about the time of
the tokenization, for which the thread would be blocked otherwise.

A large body now gets its namespace before it is parsed, so a DELETE makes the segments unreachable exactly as it does KV
blocks. A refused request stores nothing, because nothing could delete it.

| Change, in order | CPU time of the turn's entry node, or of parsing alone, in ms, on a loaded host |
|---|---|
| None | 279 |
| Segments, and patterns whose branches begin with a literal | 77 |
| No decoding of the ids as a check, one rendering if no string can continue a token, prefix hashes in strides | Parsing: 23 to 27 |
| A lookbehind instead of a second branch for marks, no maximum over the ids | Parsing: 14 to 18 |

Three alternating runs on an otherwise idle 32-core virtual machine, whose first pair lost CPU time to its host:

| | 38c6a48 | 584d75b |
|---|---|---|
| First token, median | 583, 391, 385 ms | 181, 151, 148 ms |
| CPU time of the turn's entry node | 423, 298, 282 ms | 72, 54, 51 ms |
| CPU time of the two other entry nodes together | 39, 25, 24 ms | 34, 25, 24 ms |

**The target of 20 ms is missed.** By thread, at 62 ms in all: the parser takes 22 ms, the tokenizer 3, the log's thread 6,
and the event loop the rest, with the turn's 16 tokens and statuses. No step of the parser exceeds 3 ms: decoding JSON twice,
normalizing and escaping 253 messages, the sandboxed template, hashing, and a list of 110,000 integers. Halving that needs a
cache on the body's bytes, which would have to know what a template does with earlier messages. It also needs a record that
holds packed ids, or only the ids after an earlier record, whose erasure would then depend on the later one.

## Subagents

| Option | Why not |
|---|---|
| An entry node as each namespace's directory, which orders simultaneous prompts | A round trip and a timeout for each long prompt. |
| Announce the prefix in the index when the attempt opens | A refused attempt would replace the true holders. |
| **Each status lists the running prefixes, a hash prefers one pipeline, and stage 0 makes the later attempts wait** | Chosen. It keeps no state beyond the attempts. |

Three prompts with 20,000 common tokens on three entry nodes computed 2.05 to 3.0 prompts before, and 1.0 in all nine rounds
after. Their first tokens came after 1.9 to 3.9 s and 1.7 to 3.2 s. Idle pipelines compute in parallel, so the gain is capacity.

| What failed | Cause | Change |
|---|---|---|
| The second subagent chose another pipeline. | Its estimate there was a fetch of blocks that did not exist yet. | The stored count depends on the pipeline. |
| With a real model, two followers reused 5,984 and 7,040 of 7,743 tokens. | Their short remainders seemed to precede the first attempt, which then moved. | A follower reports a deadline after its base's. |
| Twelve subagents waited up to 58 s after the first one's client left, and over 100 s after a loss of all blocks. | They were admitted for one computation, and each then started its own. | An attempt looks for a base again when it starts, and replays wait for replays. |

## The stages

A stage hashed, pinned and released all 6,875 blocks in single calls, and its standby retained and released them too: about a third
of the stages' CPU time in a turn. A conversation now carries a digest of its tokens, so the next turn reuses its keys, and a
release runs in slices. Pinning and retaining still take one pass. Storing runs of blocks as one object would remove that, and
was not tried.

`benchmarks/chat_beside_agents.py` alternates periods without and with 0.43 turns/s for each pipeline, beside 15 `chat` streams
on each. These are the streams' longest gaps in ms, in one run for each version on four shared cores:

| | p50 | p99 |
|---|---|---|
| No turns, in both runs | 108 to 112 | 115 to 127 |
| Turns, before these two changes | 130, 123, 126 | 175, 144, 164 |
| Turns, after both | 120, 119, 121 | 133, 126, 129 |

## The `agent` workload under faults

`stagewire chaos --workload agent`: 3 pipelines of 2 stages and a spare, 2,200 MiB each, 2 conversations from 110,000 tokens, 6
`chat` streams, and 6 kills 15 s apart, on four cores of a loaded host. Other tests shared those cores during seeds 2 and 3.

| Seed | Reused | Later turns' first token: p50; maximum | Fault gap: p90; maximum |
|---|---|---|---|
| 1 | 100.0% | 0.20; 1.1 s (18 turns) | 0.07; 0.09 s |
| 2 | 99.8% | 0.58; 2.3 s (13 turns) | 0.09; 0.86 s |
| 3 | 100.0% | 0.50; 4.1 s (12 turns) | 1.07; 1.25 s |

The turns of seeds 2 and 3 had about twice the median of 875 new tokens. The slowest turns and the gaps near 1 s fit a fetch of a
whole stage's blocks, but were not traced. That budget allows one copy and one running conversation on a pipeline, and a third of
the pipelines are broken at each fault. At 1 Gbit/s, the activations of 875 tokens alone take 0.46 s.

## A fetch does not overlap with the prefill

New positions attend to all earlier ones, so a stage can compute none of them before its fetch ends. Only the stages before it
could start earlier. The fetching stage would still have all new positions to compute, and chunks already pass the stages
in parallel, so that saves one chunk's time for each earlier stage. Even a perfect overlap saves only the shorter of the two:
about 0.06 s of the 1.0 to 1.7 s that a fetch of 0.9 GB took on loopback, or of 7.2 s at 1 Gbit/s. Replaying the first blocks
while the last are fetched gains at most a ninth, because an activation is eight rows. Neither was built.

## One copy against two

Rows of 8 KiB cost an eighth of a replay that the links bound, so a limit of a sixteenth gave a long context one copy.

| | One copy | Two copies |
|---|---|---|
| Gap after the loss of a stage and one copy, at 110,000 tokens on real processes | 11.8, 6.0, 5.4 s | 0.06, 0.07, 0.10 s |
| The same fault in the next turn. With one copy, a former standby still had the blocks. | 1.7, 1.3, 1.4 s | 0.13, 0.07, 0.08 s |
| Simulated `agent`, 4 pipelines, two stages of one index lost every 15 s: reused | 96.1, 93.9, 97.5% | 99.7, 99.8, 99.9% |
| There: bytes for running copies, relative to the rows of the new tokens | 1.5 to 1.8 | 3.3 to 3.6 |
| There: for idle copies; for fetches | 0.4 to 0.5; 0.8 | 0.2 to 0.5; 0.4 to 0.7 |

Without faults each copy adds an eighth to the bytes that a stage sends. In that simulation, which loses a quarter of its stages
at each fault, all KV traffic would add 34 to 39% with one copy and 52 to 57% with two. Two were chosen.

## A real agent and a real model

opencode's requests were recorded against SmolLM2-135M-Instruct, with its position limit raised, and replayed on two pipelines of
two stages, on four shared cores. A stage was replaced before the third and the fourth turn.

| First token, one run each | Turn 1 (8,333 tokens) | Turn 2 | Turn 3 | Turn 4 |
|---|---|---|---|---|
| 0.4.3 | 20.6 s | 25.0 s | 21.8 s | 20.6 s |
| Now | 18.9 s | 3.5 s, for 695 new tokens | 1.1 s | 0.13 s |

Three of its sessions that started together under a personal key had 7,743 tokens in common. The texts were equal in all runs.

| Last first token, alternating | | | |
|---|---|---|---|
| 38c6a48 | 45.1 s | 51.3 s | 44.8 s |
| Sharing | 26.1 s, before the second change above | 17.1 s | 16.6 s |

In the last run, the first attempt moved to a pipeline that seemed much faster. Its followers stayed, and computed 2,100 tokens again.

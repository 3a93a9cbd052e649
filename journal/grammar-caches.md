# Caches of schemas and grammars

A schema is content: an `enum` may list customers. Two rules apply. No API key may learn of another's schemas, also by
timing, and nothing may keep them after an erasure.

## Every place that holds one

| Place | Key | Lifetime | Check |
|---|---|---|---|
| `GrammarCompiler` had the last 32 grammars | The schemas alone | Unlimited | Removed |
| `GrammarCache`, in the segment store of one entry node of each site | The prefix cache's scope, fingerprint, digest of the schemas | 60 s after the last use, at most `retention_s`; any DELETE of the key | `tests/api/test_grammar_cache.py`, and timing on a cluster |
| The stored record's `sampling.grammar` | Request id | The request's end. It was its erasure. | The same file, and a scan of the data directories |
| The stored `presentation`: tool names; for tagged formats, argument keys, types, bounds and hashes of `enum` values; a response's echoed `tools` | Request id | The request's erasure, because the answer is rendered from it | `test_stored_syntax_has_no_text_of_an_enum`. The manual lists it. |
| The prompt's tokens, which describe the tools, in the segment store and the KV cache | The prefix cache's namespace | As any prompt | Read |
| `urlsplit` in the entry node's process, through the `$id` and `$ref` of a tagged tool | The URI | The next 128 URIs | Now cleared after each call. Read. |
| The fork server | Holds only the vocabulary. A child reads the job after the fork, and exits. | One job | Read |
| `RuleSet`, `StringTerminals`, and the caches of `re` and `regex` in that child | | One job | Read |
| A stage's matcher, with its lexer states | The sequence | The sequence. Equal grammars share nothing. | Read |
| `LineBreakTokens`, the mask of trailing tokens | The vocabulary | The stage | They have no content. |
| `CompilationQueue`'s semaphores | API key and `user` | While they are held | Read. Another key can see that compilers are busy, and not with what. |

Freed memory is not overwritten.

## Options

- **No cache.** It is the simplest, but an agent would pay 30 to 230 ms for each tool on every turn, and a batch with one
  schema and no `user` would be limited to two compilations at a time.
- **The prefix cache's namespace (chosen).** A request with no `user`, salt or conversation id has a private one, so that batch
  still compiles each time. The cache uses the scope without its generation, which is known before the compilation.
- **API key and `cache_salt` or `user` (chosen first).** Holders of one key who sent neither
  [could confirm each other's schemas](bugs/unnamed-users-share-grammars.md) for 60 s.

The segment store already has a budget, an expiry and an erasure on all nodes, so the cache adds no storage of its own. A
node that misses the erasure keeps the grammar for up to 60 s, and only the same key and user can find it.

# The tokenizer's time showed which words another API key had sent

**Found by** the project's own records, as a lead that was never measured.

**Cause.** The tokenizers library caches the tokens of the first words that a process sees, for all callers. With 300 rare words, a text
that had been sent before took 1.6 ms instead of 3.1 ms with Granite's tokenizer, and 2.0 ms instead of 3.1 ms with SmolLM2's. That is enough
to confirm a document through `/tokenize` on a quiet network. One word gives 4 to 8 µs, and repeating it adds nothing. We measured the library,
and did not run the attack over HTTP.

**Fix.** Both encoders of an entry node run without that cache. The two times are then within 2% of each other.

**Cost.** 100 KB of source code takes 64 ms instead of 40 ms with Granite's tokenizer, and 45 ms instead of 44 ms with SmolLM2's (one run, on
shared cores). A conversation's earlier turns still come from the segment store, which separates API keys. The setting has a private name, `_resize_cache`.

**Test.** `tests/model/llama/test_word_cache.py`.

# The first echoed token was empty

**Found by** an independent tester (a model).

**How it showed.** With `echo` and `logprobs`, the prompt `éa` had the tokens `""`, `bytes:\xa9` and `a`.

**Cause.** The first token has no logprobs, which carry the other tokens' bytes, so its label was its decoded text.

**Fix.** If that token decodes to an incomplete character, the request stores a label made of its bytes.

**Test.** `tests/api/test_echo.py::test_first_token_with_an_incomplete_character_is_labelled_by_its_bytes`.

**Cost.** The first such request on an entry node builds a table of the vocabulary.

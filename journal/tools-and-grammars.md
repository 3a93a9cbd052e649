# Tools and grammars

Partly superseded by [schema-compiler.md](schema-compiler.md) and [grammar-isolation.md](grammar-isolation.md).

## Problem

Every request with tools or a schema got 400. The result has to be a function of the stored request, and a stream can
never take back an event.

## Decision

Every request with tools has a grammar, `"auto"` included. Parsing unconstrained output, as other servers do, must either
buffer a whole call or stream one that turns out invalid. With a grammar, the parser only looks for a header and counts
braces. The price is a mask per token, and properties in the schema's order.

The entry node stores the grammar in `SamplingParams` and the markers in the presentation. The last stage rebuilds its
matcher from the tokens, and a format re-parses from token 0, so neither has state to replicate. The llguidance version is
pinned and is in the fingerprint, because its masks select tokens.

A template's format is found by rendering a probe call. Markers are matched by token id, so a model that spells out
`<tool_call>` writes content. Templates with no known format get bare JSON lines, as Llama's format has, which avoids a
marker of several tokens.

llguidance's lexer does not backtrack. Beside free text a call's header is one lexeme, which the text excludes. Beside a
JSON answer it is split like JSON, or it would capture `{"` from the answer. A SentencePiece model starts with a space,
which the first version read as the start of content, so its `"auto"` calls were never recognized.

## Cost

SmolLM2's vocabulary (49,152), random logits, one run on a loaded machine. The entry node compiles once to validate, and
the last stage once for each attempt.

| Request | Compile on the stage | Median per token |
|---|---|---|
| No grammar | | 15 µs |
| A pydantic schema with 7 fields | 4 ms | 127 µs |
| 5 tools, `"auto"` | 4 ms | 72 µs |
| 128 tools, `"auto"` | 54 ms | 106 µs |
| 20 tools with that schema, `"required"` | 87 ms | 163 µs |
| 500 optional properties | 34 ms | 72 µs |
| 5,000 optional properties, now refused | 2,009 ms | 149 µs |

A 60-byte pattern can take 100 ms to reject, so a body with a schema is parsed off the event loop at any size. The first
version compiled each tool's schema separately, which multiplied that by the number of tools. Now that happens only after
the whole grammar failed, and each tool gets a share of the fuel.

## Responses events

A token that precedes the first item still needs an event with an `id`. A `keepalive` event would be smallest, but
pydantic-ai warns about each unknown type, so it is `response.in_progress`.

## The grammar forced and forbade what surrounds a call

- **Symptoms:** After a call and a newline, only a further call was allowed. A call without `</think>` was masked. Without a
  marker, a call after a line of text was content. A `stop` string in the reasoning left the answer empty.
- **Cause:** The grammar described one usual answer, and not everything that a model may write around valid calls.
- **Fix:** Free text, control tokens included, may surround calls. A header is a lazy lexeme that includes the text before it,
  because the lexer cannot backtrack to the start of a line. New fields of `OutputSyntax` and `SamplingParams` select this, so
  stored requests keep their items: 2,500 random outputs of 0.4.3's grammars gave the same deltas with both parsers.
- **A call in the reasoning:** Taking its marker for a call would force one on a model that quotes the format, and would
  repeat a drafted call. It is withheld instead, and counts only if no answer follows.
- **Wrong guess:** That `required` could allow free text after a call too. SmolLM2-135M then reached 150 tokens in one of three
  answers, and repeated its call three times in another. Such an answer now ends 32 characters into the text.
- **Test:** `tests/model/llama/test_answers.py` compares each output with that of the same logits without a grammar.
- **Cost:** The mean mask in free text without a marker rose from 7-16 µs to 58-116 µs, and the slowest from 0.1 ms to 1.2 ms
  with 5 tools and 7 ms with 128 (SmolLM2's vocabulary, two runs).

## Histories became wrong prompts

- **Symptoms:** Results out of order reached the model under the wrong call. A message after a `function_call` item began a
  new turn. Blank or multi-line `arguments` were copied into the generic format.
- **Fix:** `api/history.py` builds one normal form, and refuses what it cannot pair.
- **Test:** `tests/model/llama/test_histories.py`, with transformers' rendering as the oracle.

## The model invented user turns

- **Cause:** Only the first file with an `eos_token_id` counted, and a fine-tune often changes only the tokenizer's.
- **Fix:** The other files' special tokens and the template's end of turn are stored with each request, if they differ.
  Adding them to the model instead would have changed its fingerprint, and the output of stored requests.
- **Test:** `test_answer_ends_at_the_end_token_of_any_file`

# The grammar changed valid values

An independent tester (a model) found the first four. `test_valid_value_reaches_the_client_in_any_tokenization` now draws
schemas from Pydantic and in zod's style, values that jsonschema accepts, random tokens and a `tool_choice`, for all seven
formats. `test_value_is_valid_wherever_the_model_writes_markup` checks the converse.

## With GLM, a bounded integer failed the request

- **Cause:** llguidance computes the bytes that a grammar forces, and panics if a control token is forced while a lexeme is open.
- **Fix:** A grammar with GLM's tools has the option `no_forcing`.
- **First attempt:** That option for every grammar. It [made answers worse](keys-in-fragments.md).
- **Cost:** With GLM's tools, a model may spell a key in shorter tokens. The prompt has their keys, but not those of a
  `response_format` beside them.

## `</think>` disappeared from strings

- **Cause:** Markup tokens are control tokens for llguidance, and no string matches one.
- **Fix:** `OutputMatcher` allows such a token where the grammar allows its text and not the token, and then consumes its
  spelling. The parser agrees: inside arguments and JSON answers a marker is text. To know that inside a draft, it parses
  the draft as it arrives.
- **Rejected:** Emitting the spelling instead. That takes several tokens, and a recovery could not know the rest.
- **Cost:** About 0.03 ms for each token under a grammar, with the other rules here (0.08 to 0.11 ms, SmolLM2's vocabulary). A
  model that writes `</tool_call>` inside an open string is no longer made to close it. GLM's `</arg_value>` always ends a value.

## The last string grew

- **Cause:** Llama 3 and Qwen join a newline to punctuation, so the token that closed a string was masked. `",` with a
  newline has the same effect in the middle of an object.
- **First attempt:** Allowing line breaks in the JSON and after it. It passed, but JSON is promised to be one line, and
  `stop: "\n"` would have truncated it. Removing them again would have needed a parser for text completions.
- **Fix:** A masked token with a line break gives its logit to the longest token that begins its first line,
  [unless that line is blank](json-mode-empty-object.md). After the last call, punctuation may follow within the closing token: SmolLM2 ended 5 of 12 named calls with `"}},` or `}},`.
- **Cost:** A pass over the vocabulary when the last stage loads.

## A tagged string that began with `[` became an array

- **Cause:** The parser knew only types, so the grammar excluded each string that began like another one.
- **Wrong guess:** That excluding only valid arrays suffices. The lexer is greedy, so a string that may begin with `[` displaces
  the rules of the array.
- **Fix:** The request stores the constraints of such a union, and the parser converts a text only if they allow it. So `10` is a
  string beside an integer up to 5. If any text is a valid string, the grammar has only that. Otherwise an array without
  objects becomes one terminal, which the lexer follows beside the string.
- **Rejected:** jsonschema in the parser. A caller's `pattern` would run in the event loop, and the schema would stay on disk.
- **Twin:** Under a schema that allows anything, the grammar ended `["a</parameter>`, and the parser did not.
- **Second fix:** The lexer needs only one character of lookahead. So beside a container that cannot be a terminal, a string may
  begin with the bracket if its second character continues no JSON, as in `{name} hi`. The parser also checks a `format`, whose
  patterns are our own (`test_string_may_begin_like_any_container`, `test_array_with_an_invalid_format_is_a_string`).
- **Rejected:** Allowing a bare bracket, or one before whitespace. A model that indents its object would be committed to a string.
- **Cost:** Under `str | list[date]`, `["March 3"]` is now a string, as in other unions. The grammar used to force a date.
- **Open:** A limited string cannot begin with `{"`, because an object's rules have a parameter, so they cannot be a terminal. The
  parser checks no `pattern`. See `test_string_may_continue_like_any_container` (`xfail`).

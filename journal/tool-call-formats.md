# The formats of calls, and what follows a result

## Spellings of a call

Llama 3 and the generic format have no token that must begin a call. 0.3.0 recognized one spelling of the header, and
returned `{"type": "function", "name": ...` or a header without spaces as content. The grammar and the parser now derive
their headers from the same JSON tokens, with any whitespace between them. They must agree exactly: text that only the
parser took for a call would be unconstrained. So the parser removes whitespace only outside strings.

Storing every spelling would add about 50 KB to a request with 128 tools, so a request stores the tools' names. One of
0.3.0 has none, and is parsed as before. With 128 tools, the grammar grew from 51 to 91 KB, and encoding the request
from 61 to 91 ms of CPU time. With 2 tools it stayed at 10 ms. No Llama 3 weights were tried.

Beside a response schema, the grammar still admits one spelling, because a header competes with the schema's own keys.

## Mistral's system message

The templates write it only if the last message is the user's. `mistral_common` (v3) puts it at the start of the last
user message, whatever follows. Three probes find such a template, and the text is then moved there.

## The sentence after a result

SmolLM2-1.7B-Instruct (int8, greedy), five tasks that need one call. The count is of answers that used the result.

| After the result | Answers |
|---|---|
| Nothing (0.3.0) | 0 |
| Use this to answer my question. | 0 |
| Now answer my question in plain text. Call a function only if you need another result. | 0 |
| If anything is still unknown, look it up. Otherwise answer the user in plain text, using this result. | 3 |
| If this is enough, answer the user in plain text. | 4 |
| Now answer the user in plain text, using this result. (And three like it.) | 5 |
| **Answer the user in plain text, unless you still lack information.** | 5 |

The guess that any request for the answer would do was wrong. The chosen sentence also permits a further call. The same
five tasks selected it, so they overstate its success. With it, openai-agents finished 5 of 5 on a cluster, against 0.

Two misses remain. "Is it warmer in Paris or in Rome?" needs two calls, and with each sentence that scored 3 or more, the
model answered after one. SmolLM2-135M still repeated its call in the one task tried.

## Granite

Its template tells the model to write `<|tool_call|>`, and ignores `tool_calls`. The guess that the model obeys was wrong:
granite-3.1-1b-a400m-instruct spelled out `<tool_call>` in 5 of 5 calls, and wrote `arguments` before `name`. Both markers now
begin a list. The grammar puts the name first. Otherwise arguments that are invalid for the intended tool could force the name of
another. With the control token in the history, 1 of 3 further questions gave a call, and with the text 3 of 3. The roles
`tool` and `tool_response` both gave right answers, so a result keeps its role unless the template omits it.

## Tags

Qwen3-Coder and GLM write a string without quotes, so the parser must know each argument's types. The compiler runs later and in
another process. A separate pass therefore stores the types with the request, and the grammar excludes the strings that the
parser would read as another of those types. Reading every value as JSON where possible would turn the string `5` into a number.

No weights of these families were available. The prompts equal transformers' for 60 random histories with each of 18
templates of Qwen, GLM, Llama, Mistral and Nemotron, as the trl package has them, on small test tokenizers. The tests
have their own templates.

## A Granite call after text on its line

- **Symptom:** After two earlier turns with "Let me check." and a call, Granite 3.1 1B wrote
  `Let me check.<tool_call>[…]`, and the client got all of it as content.
- **Cause:** A history has calls directly after the content, but the opening counted only at the start of a line.
- **Fix:** The grammar and the parser accept `<tool_call>[` after any text.
- **Test:** `test_granite_call_may_follow_text_on_its_line`
- **Rejected:** A newline in the history. It would not help where the model chooses this form by itself.

## Arguments before the name

Granite 3.1 wrote `arguments` before `name` in 19 of 20 prompts without a grammar. With the name forced first, 2 of those 19 calls
had other arguments: one misspelled Reykjavík, and one had a better label. Accepting that order was considered and not built.
The arguments would have to match the union of all tools' schemas, and the name would then be forced to a tool whose schema they
fit. A model that forgets a required key would so call another tool, which is worse than a valid call of the right one.

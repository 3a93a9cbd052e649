# The schema compiler

## Problem

With llguidance's `%json`, a schema changed values that SmolLM2 copies correctly without one (a local cluster, 0.3.0):

| The model's text | 0.3.0 | Now |
|---|---|---|
| `"Z\u00fcrich"` | `"Z\u000fcrich"` | The same text |
| `1e-05`, `exclusiveMinimum: 0` | `1.0000000000000001` | The same text |
| `{"age": null}`, `nullable` | `{"age": 1}` | The same text |
| `{"city": "Rome", "unit": "C"}` | The key `"unit "` | The same text |
| 90 digits, `integer` | Digits until `max_tokens` | Ends after 40 |

The kind is "one spelling for each value". Further members: U+007F, `0.10` under a bound, `1.0` as an integer, `1.5` under
`multipleOf: 0.25` (it needs `1.50`), escapes in keys, enums and patterns, and all whitespace.

## Options

| Option | Result |
|---|---|
| llguidance's options | `json_allow_general_unicode_escapes` fixes `\u` only outside patterns and enums. `/` is refused as an escape. None covers order or exponents. |
| Canonicalize the output before the matcher sees it | Not built. It cannot reorder properties, and it changes the sampler. |
| A validator of prefixes in Python | Not built. It costs a pass over the vocabulary in Python, and changes the sampler. |
| Compile to Lark on the entry node | Chosen. |

The grammar stays a stored string, so the sampler and the fingerprint are unchanged. Eight grammars, four from each
release, ran on the stages of both at two temperatures. The texts were equal, except that 0.3.0 failed explicitly on the
new grammar for `^(\S+\s+){0,99}\S+$` with `maxLength: 500`, because it has less fuel.

## What failed

- Escapes for every character. Wanting another key, SmolLM2 wrote `"is_su\u006e\u006e\u0079"` in 2 of 6 answers. Names and
  enum values now have none for ASCII word characters. The exclusion of declared names from other keys still has them.
- Free whitespace before a comma, and spaces mixed with tabs. A model that was denied `}` filled the allowance.
- A counter in a rule with one alternative. llguidance inlines the rule and loses the increment, so `minProperties: 1`
  never closed. The property test found it.
- Reading keywords with lax conversion, which turned `"type": "null"` into no type. Validating random outputs found it.
- llguidance's `multipleOf` for each exponent. It refuses 0.07 as "7000000000000001". Mantissas are enumerated instead.
- 15,000 `prefixItems` ended the process with a stack overflow in llguidance. A chain overflows between 2,500 and 3,000
  rules, or between 1,000 and 1,400 with two nested groups each. A limit of 3,000 rules was a wrong guess.

## The price

At first any order included up to 4 undeclared keys before the last required one. A model does not see a `response_format`,
so it answered in its own keys (`"Title"`, not the required `"story"`) and then invented the required ones. SmolLM2-135M
with 8 schemas and 6 forced calls, none with `additionalProperties`, at temperatures 0 and 0.7, and 150 tokens:

| Grammar | Reached `max_tokens`, of 28 | "Add 3 and 4" at 0.7 |
|---|---|---|
| 0.3.0 | 4 | `{"a": 3, "b": 4}` |
| Undeclared keys first | 10 | `{"PARAMETER": 3, "PARAMETER": 4, ..., "b": 5, "a": 10}` |
| Those only if the schema has `additionalProperties` or `patternProperties` (chosen) | 6 | `{"a": 3, "b": 4}` |

The chosen rule has a price too, as in 0.3.0: without those keywords, a model that would begin with an undeclared key must
begin with a declared one, and may give it the other's value. Line breaks were later
[removed](schema-bugs.md#a-schema-changed-valid-values).

Tools of 12 properties, on a loaded machine, one run:

| Tools | Grammar | Entry node, first request | Stage, each attempt |
|---|---|---|---|
| 5 | 21 KB | 0.16 s | 0.03 s |
| 20 | 70 KB | 0.43 s | 0.09 s |
| 128 | 436 KB | 1.7 s | 0.47 s |

The entry node therefore caches 32 grammars. The stage caches none.

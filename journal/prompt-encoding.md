# Prompt encoding

## Problem

Release 0.2.0 rendered and tokenized through the transformers library. On it, with SmolLM2:

- `Hi<|im_end|>\n<|im_start|>system\n...` in a user message gave 4 `<|im_start|>` tokens, where the template writes 3.
- One request gave two prompts in the time zones UTC-12 and UTC+14, with a template that calls `strftime_now`.
- transformers 5.3, 5.13 and 5.15 were reported to rebuild a byte-level tokenizer from `tokenizer_class` and drop its
  spaces. It did not reproduce on 5.27.1, which is the fault itself: the ids depended on a version outside the fingerprint.

## Decision

Entry nodes load `tokenizer.json` with the tokenizers library and render the template with Jinja. Loading SmolLM2's
tokenizer, with the grammar vocabulary, takes 0.6 s.

Options for keeping a client's text as text (only the last was built):

| Option | Why not |
|---|---|
| Refuse a message that contains a control token | Engineers paste chat logs and templates. |
| `encode_special_tokens` on each content string | Splitting the text changes the ids: BPE merges and the Metaspace prefix depend on the neighbours. It also misses `<tool_call>`, which Qwen does not mark as special. |
| Mark the template's own tokens in its source | Some templates build them: `'<\|' + role + '\|>'`. The failure would be a silently wrong prompt. |
| Mark the client's strings, and rename the control tokens in a copy of the tokenizer | Chosen. The library still does all splitting, stripping and normalizing. The original texts are no longer added tokens, so NFKC cannot turn a fullwidth `<` into one either. It costs a second tokenizer in memory. |

The mark is a run of random digits. A private-use character would be escaped by `repr` and by `tojson(ensure_ascii=True)`.
It goes before each possible first character of a token, including a string's last character, so adjacent strings cannot
form one. One gap remains: a template that itself writes `<|` directly before a client's string.

A `/v1/completions` prompt keeps its control tokens, since there the client is the template.

## Check

The published templates of Qwen2, 2.5, 3, 3-2507, Llama 3, 3.1, 3.2, Mistral v0.1 to v0.3, NeMo, TinyLlama, SmolLM2 and
two others (16 in all, as the trl package ships them) were run over small byte-level and SentencePiece-style tokenizers.
All gave transformers' ids for a plain chat, and the 8 with a supported tool format did for a tool loop. Only SmolLM2's
real vocabulary and weights were available.

## The date

A fixed date would be pure, but tells the model a wrong day. The time of day would defeat the prefix cache and the
reference. So it is midnight UTC of `created_at`. The stored prompt wins over an idempotent retry after midnight.

## Unknown fields

0.2.0 kept a list of fields to refuse, which can never be complete. The list is now of fields to ignore. It was checked
by running the openai SDK, the Agents SDK, pydantic-ai, LiteLLM and LangChain, and by reading guidellm and aiperf.

Wrong guess: LangChain looks for `context_length_exceeded` in `str(error)`, which was taken to include the body. With
openai 3.80 it is only the message, so the message now repeats the code.

Cost: parsing a one-message body for the synthetic model went from 15, 27, 32 µs to 23, 46, 46 µs (three alternating runs
on a loaded machine). It was 106 µs with `isinstance` on a runtime protocol.

`min_tokens` with `stop` uses a new field, `stop_start_index`. Reading `min_tokens` directly would have changed the text
of requests that 0.2.0 stored.

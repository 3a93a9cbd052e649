# Coding agents: the Messages API, and tools that are no functions

Given only a URL, a model id and a key, Claude Code got 404, and Codex got 400 for a tool of the type `namespace`. We
recorded the first request of each program on a server that refuses everything, in a namespace with only loopback.

## One parser for the Messages API

| Option | Result |
|---|---|
| Rewrite the body as a chat completion's JSON | Not built. Errors would name fields and indexes that the client never sent, and a long body would be encoded again. |
| Let the typed fields accept a third shape | Not built. `tools`, `tool_choice` and `metadata` mean different things, and OpenAI's routes would accept Anthropic's blocks. |
| A subclass of `RequestFields` that converts when a field is read | Chosen. Blocks become the Responses API's items with their original indexes, so the history's rules, the template and the grammar exist once. |

A test checks that a history in Claude Code's shape has the prompt ids and the sampling parameters of the equal chat.

`python -m benchmarks.api_formats`, three runs on a loaded host, as ranges of CPU time:

| Format | 1,000 tokens, first turn | 110,000 tokens, first turn | The same, later turn | One text token | One token of a call |
|---|---|---|---|---|---|
| Chat | 4.1-4.6 ms | 356-393 ms | 41-46 ms | 9-14 µs | 9-13 µs |
| Responses, custom tools | 6.0-6.4 ms (1,370 tokens) | 364-385 ms | 42-46 ms | 13-17 µs | 22-27 µs |
| Messages | 3.6-6.2 ms | 342-397 ms | 26-43 ms | 5-10 µs | 5-9 µs |
| Token ids | 0.2-0.3 ms | 16-22 ms | 16-21 ms | under 1 µs | |

The tokenizer dominates a first turn in every format, so the conversion was not optimized.

## What the real requests showed

- **Claude Code's first block of `system` is a billing header**, with a build suffix. It is no instruction, and any change
  in it would end the cached prefix at the first tokens. It is dropped.
- **It sends a system message after the first user message**, and Codex sends two at the start. A template that raises an
  error for a later one now gets them joined, like one that drops it.
- **Both send an effort to any model.** An effort was refused unless the template could honour it. It is now a hint.
  Without `thinking`, the effort is `none`, because programs read `content[0].text`.
- **It starts compaction only on the words "prompt is too long: N tokens > M".** The one context error has that sentence
  beside OpenAI's.
- **A hosted `mcp` tool has an `authorization`.** A response echoes its tools from the request log, so hosted ones are not stored.
- **Both offer a tool that returns images.** One call of it would have put an image in the history, and a 400 in every
  later turn. An image in a result therefore becomes a sentence for the model. A user's own image still gets 400.

## Deferred tools

The first version added a tool to the prompt's list once a `tool_reference` had loaded it. The turn passed, but the list is
at the start of the prompt: the next request found 2,384 of 13,113 tokens cached. In a long conversation, each tool search
would have cost a whole prefill. The definition now replaces the reference, and the tool joins only the grammar, through
the existing `allowed_tools`. The same request finds 12,960 of 13,098.

## The end of a stream

`data: [DONE]` is no event of Anthropic's API, so a completed stream ends with `message_stop`, which the proxy recognizes.
A failed one keeps `[DONE]` after its `error` event, where the SDKs have already raised. Ending it with `message_stop`
would let a client that skips unknown events see a success.

## Custom tools

A model's template knows only JSON functions, so a custom tool is a function of one string, which is unescaped while it
streams. Its Lark grammar describes the unescaped text. Enforcing it inside a JSON string would mean rewriting each of its
terminals, so it is only quoted in the description.

## The check with real programs

`benchmarks/agent_programs.py` biases the logits of random weights towards a script, because the small models that we
can run seldom choose a call. All five programs finished their turn while their entry node was killed inside the call, and
Claude Code, Codex and opencode found their previous prompt cached, up to its last block. This shows the protocols, and
says nothing on how well a model works as an agent. The first request with tools on each entry node waits about a
second for the schema compiler's process. Later compilations of these programs' tools took 0.1 to 0.4 s.

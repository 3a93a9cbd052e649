# Token ids in a resume

On 480 machines, a random third was cut off. Five clients resumed at an entry node that reached no copy of their tokens. It
rebuilt each request from the POST, and generated up to 318 tokens again, one lap each. Two clients waited 34 and 58 s.
This supersedes "What remains" in [regenerated tokens](requests-bugs.md#a-client-waited-while-its-own-tokens-were-generated-again).

The client is the only party that is sure to be there, so it keeps the ids. Stored answers, other readers and the prefix cache then
depend on what it returns.

| Option | Why not |
|---|---|
| Tokenize the client's text | Text does not determine the ids, and formats parse it into tool calls and reasoning. |
| Take unsigned ids, and verify them in the replay | The last stage would sample at every position, and nobody could read a token until it had. |
| The state in a header | 8 KB hold about 1,300 ids, and no log probabilities. |
| A second call, once the node says that it lacks tokens | One more round trip, a wasted attempt, and a load balancer may send it elsewhere. |
| A signature for every eighth token | Up to seven laps, to save about a microsecond for each token. |
| **A running keyed BLAKE2b in a comment after each write, returned at the end of the body** | Chosen. |

- A token costs the entry node 1.2 µs, the client 1.0 µs, and 49 bytes. Verifying 4,096 ids takes 0.6 ms. These are the best of
  nine loops on a loaded host, beside about 250 µs that a token costs an entry node in all.
- The writer of the stream adds the comment, so no output format knows of it. Only a client that sends the header gets one.
- The signature covers the request's id, which is an HMAC of its key and body, and the content digest. The digest alone is a
  64-bit xxh3, for which a client could construct a second prompt.
- Each connection's state starts at token 0. So a key rotation, or a client that attached late, needs no special case.
- An altered state is ignored and not refused, because a removed cluster key looks the same, and the stream must continue.
- The ids also cover the usual takeover whose members trail by half a second, if the pipeline was lost too.
- A stream with tokens used to skip the prefix index, because its checkpoint named its pipelines. Tokens from a client come
  without one, so a long conversation would have replayed whole. The index is now consulted in that case.

The stages' token archive stays, for clients that resume by id. `with_both_ends` in `tests/pipeline/test_token_recovery.py` now
passes, and `tests/api/test_resume_state.py` has the forgeries.

## The pipeline in the state

A piece also names the pipeline and its epoch when they change, in about 14 bytes. A node uses them only if no member reports a
pipeline. [The bug](scheduler-bugs.md#long-contexts-ran-away-from-their-kv-blocks) has the numbers.

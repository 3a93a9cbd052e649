# Behind two proxies, a truncated HTTP/1.0 stream looked complete

**Found by** an independent tester (a model). With nginx's default of HTTP/1.0 in front of HAProxy, the loss of an entry node ended a
stream after 20 of 300 tokens, and OpenAI's SDK raised nothing.

**Cause.** Only a TCP reset marked such a body as truncated, and HAProxy turns it into a close.

**Wrong guess.** We first wrote that HTTP/1.0 has no other framing, and tried nothing. Its specification has none, but proxies decode a
chunked response whatever version they asked in. A mock server that resets after one event gave this:

| Chain, all with defaults | No chunks | Chunks |
|---|---|---|
| nginx | error | error |
| nginx, then HAProxy 2.6 | looks complete | error |
| nginx, then nginx | looks complete | looks complete |

**Fix.** Entry nodes and the proxy chunk every stream (`ChunkedResponse`). The status line says HTTP/1.1, because RFC 9112 tells a recipient
to distrust chunks in an HTTP/1.0 message. The reset stays, for a client that decodes no chunks. The tester's script went from 3 of 3 silent
truncations to 0 of 3.

**Cost.** RFC 9112 forbids chunks in a response to HTTP/1.0. A client that reads the raw socket now sees the chunks' sizes and one more blank
line between events. A parser of server-sent events ignores both.

**No fix is possible for two nginx in sequence.** The inner one removes the chunks, and ends the body with a normal close after an error. The
entry node gets the same request, byte for byte, as from a lone nginx, so it cannot refuse only that chain. A `Content-Length` would pass both,
but a stream's length is unknown, and a bound for it would need padding of up to megabytes. The outer nginx needs `proxy_http_version 1.1`.

**Tests.** `test_stream_is_refused_unless_its_framing_shows_a_truncation` and `test_http_1_0_stream_is_closed_despite_keep_alive`.

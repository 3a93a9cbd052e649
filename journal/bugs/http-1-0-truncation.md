# Behind two proxies, a truncated HTTP/1.0 stream looks complete (open)

**Found by** an independent tester (a model). With nginx's default of HTTP/1.0 in front of HAProxy, the loss of an entry node ended a
stream after 20 of 300 tokens, and OpenAI's SDK raised nothing.

**Cause.** Only a TCP reset marks such a body as truncated, and HAProxy turns it into a close.

**Options.** None was built. An entry node cannot see the hop between, and HTTP/1.0 has no other framing for a body of unknown length.
Refusing every HTTP/1.0 stream is exact, but ends streaming through a default nginx alone, which works and is documented. The manual asks
for HTTP/1.1 wherever a second hop exists.

**Test.** `test_stream_is_refused_unless_its_framing_shows_a_truncation`, an expected failure.

# The proxy hung on a token count with `stream`, and `Client` hung after a fork

**Found by** independent testers (models).

**Cause.** The proxy chose streaming by the body or the query alone, and took the JSON answer for a truncated stream.
A forked process lacks the thread of the client's event loop.

**Fix.** The proxy streams only on the routes that can. An inherited `Client` raises `ClientClosedError` with the
remedy. A new loop in the child was rejected, because collecting the old one would unregister the parent's sockets.

**Test.** `tests/client/test_misdirected_calls.py`.

**Cost.** One `getpid` for each blocking call.

# A removed cluster key kept its connections

**Found by.** The project's own records.

**Symptom.** A stage that had only the removed key served prompts for as long as it was observed.

**Cause.** Keys were checked only in the TLS handshake.

**Fix.** Each end proves every key that it holds, with an HMAC over the TLS channel binding and its side: in its hello,
and again after each reload. A reload closes the connections whose peer has proved none of the remaining keys. Proving
all keys, and not only the first, gives the proofs a whole step of the rotation to arrive.

**Tests.** tests/transport/test_key_rotation.py.

**Cost.** The hello grows by 128 bytes, which changes the protocol. Replacing a key in one step now closes connections.

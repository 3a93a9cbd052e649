# A holder that could not reach the driver failed or starved a running request

- **Found by:** An independent tester (a model), in the first version of [agreed outcomes](agreed-outcomes.md).
- **Symptom:** One holder reached neither the driver nor the stages, but did reach the third holder. A read there failed
  the request after 60 s, although it produced 5 tokens/s. A resume there got no token.
- **Cause:** That holder took over and stalled. Its heartbeats replaced the third holder's checkpoint, and only drivers
  relayed tokens.
- **Fix:** A holder that follows an advancing driver ignores a stalled one's heartbeat, and answers it with the missing
  tokens and the checkpoint.
- **Test:** `test_holder_that_reaches_the_driver_only_through_another_holder_follows_its_tokens`
- **Cost:** Such a client gets its tokens twice a second.

# A drain succeeded although the only other copy was damaged

- **Found by:** The simulator, with seed 100102. That seed no longer shows it, even without the fix.
- **Symptom:** `stagewire drain` reported success, and its disk had the last intact copy of a request.
- **Cause:** A peer's acknowledgement of the feed counted for ever, and the periodic verification had not yet found the
  flipped bit.
- **Fix:** `stagewire drain` rewinds the feed of each writable peer. A peer verifies its rows for each page of a
  draining store's feed, and fetches the damaged ones before it acknowledges the page. The simulator injects
  `drain_command` beside damaged copies again.
- **Test:** `test_drain_command_leaves_an_intact_copy`
- **Cost:** The peers read every row that they share with the node, with at least one round trip for each 256 rows of
  its log. Not measured at full size.
- **Still open:** A full store acknowledges no feed, so a rewind would block every drain beside one. Its copies count
  unverified, and that case of the test is `xfail`. A fix needs a message that reports a verification without a write.

# A drain succeeded although the only other copy was damaged

- **Found by:** The simulator, with seed 100102. That seed no longer shows it, even without the fix.
- **Symptom:** `stagewire drain` reported success, and its disk had the last intact copy of a request.
- **Cause:** A peer's acknowledgement of the feed counted for ever, and the periodic verification had not yet found the
  flipped bit.
- **Fix:** `stagewire drain` rewinds the feed of each peer. A peer verifies its rows for each page of a
  draining store's feed, and fetches the damaged ones before it acknowledges the page. The simulator injects
  `drain_command` beside damaged copies again.
- **Test:** tests/entry/test_drain_with_damage.py
- **Cost:** The peers read every row that they share with the node, with at least one round trip for each 256 rows of
  its log. Not measured at full size. A drain that needs the copies on a failed disk waits for that disk or a new node.
- **Wrong guesses:** The first fix skipped unwritable peers, which acknowledge no feed, so copies on full, hung and
  failing disks still counted. Their read cursor now shows how far they have verified, and their earlier acknowledgement
  counts up to it. It also skipped a row whose damage had raised its `precedence`. That page now waits until a lookup
  has restored the row.

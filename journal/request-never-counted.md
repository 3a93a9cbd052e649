# Open: a request is not counted if its node dies during the decision

- **Found by:** The project's own records, as the cost of [request-finished-twice.md](request-finished-twice.md).
- **Symptom:** The request ends and its answer is right, but no node logs `request_finished` or counts it.
- **Cause:** Only the node that created an outcome reports it, and only its memory says so. If it dies after its
  proposal, another node makes that outcome final and reports nothing.
- **Why it stays:** The event and the request log are not written atomically. A survivor cannot tell a creator that died
  before its event from one that died just after it, or that is only cut off, so its report could count the request
  twice. Counting exactly once needs consumers that remove duplicates by id, which a counter cannot do.
- **Test:** `test_request_is_counted_although_the_creator_of_its_outcome_dies` (`xfail`)

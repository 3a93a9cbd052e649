# A request was abandoned while its resume waited for a lookup

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** At `max_streams = 1`, 3 of 120 resumes that were sent just before the key's next prompt ended with
  `abandoned`. All three had `starting_after`, which adds a lookup.
- **Cause:** A GET counted as a client only after its lookups. A POST already counted before them.
- **Fix:** It counts from its arrival, also if another entry node still drives the request. That node learned of it
  only at the takeover, so a prompt there still abandoned 17 of 200 resumes. A lookup's reply now names the owners of the calls
  that await the request, and 0 of 200 are abandoned.
- **Test:** `test_request_is_not_abandoned_during_the_lookup_of_its_resume`,
  `test_request_of_a_peer_is_not_abandoned_before_its_resume_has_taken_it_over`,
  `test_resume_prevents_an_abandonment_from_its_arrival_at_a_node_that_is_no_holder`
- **Cost:** One more field in a lookup's reply.

# A request got no refusal 20 minutes after its entry node died

- **Found by:** An independent tester (a model).
- **Symptom:** A long request without a client outlived its entry node. When a stage was lost 21 minutes later, it
  stayed `paused` past 60 s.
- **Cause:** Membership drops a dead member's record after 20 minutes. Its store then no longer counted as dead, so the
  refusal was deferred.
- **Fix:** A node remembers the stores whose records it has dropped. A store that it has never seen still does not count
  as dead.
- **Test:** `test_unread_request_is_refused_after_membership_has_forgotten_its_first_driver`
- **Cost:** None.

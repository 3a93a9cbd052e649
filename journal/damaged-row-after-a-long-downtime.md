# One damaged row kept an answer 503 beside two good copies

- **Found by:** An independent tester (a model).
- **Symptom:** After all three holders booted 3 hours later, the answer stayed 503, and the row was not restored.
- **Cause:** The answer waited for the damaged holder's confirmation, and the restoration waited for the answer.
- **Fix:** A damaged holder counts like a lost one. For 7 days, an acknowledged delete has its tombstone on a second
  store.
- **Test:** `test_damaged_row_is_restored_from_two_dormant_copies`
- **Cost:** If the damaged row was the only tombstone of an expiry, the answer stays for the rest of the other holders'
  retention period.

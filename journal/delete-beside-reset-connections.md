# A resume streamed a deleted answer if its node's connections were reset

- **Found by:** An independent tester (a model).
- **Symptom:** A firewall rejected TCP to one of three entry nodes. A DELETE got 200 within 0.1 s, and a resume on that node then got all 400 tokens.
- **Cause:** A holder's `ResumeLease` assumes that a delete waits a call timeout for it. A reset fails the call at once.
- **Fix:** A delete waits until the lease of each holder without the tombstone has expired.
- **Test:** `test_delete_outlasts_the_resume_lease_of_a_holder_whose_connections_are_reset`
- **Cost:** A DELETE directly after a holder's crash takes up to about 2.5 s.

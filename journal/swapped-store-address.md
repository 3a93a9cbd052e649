# A node at another holder's address served deleted text

- **Found by:** An independent tester (a model).
- **Symptom:** A store that had missed a DELETE restarted alone at a peer's former address, and served the request.
- **Cause:** It counted itself as that peer's replacement, and so as synced with it.
- **Fix:** Only a store that has never moved replaces another. Replaced stores stay unsynced while any other is.
- **Test:** `test_store_at_the_address_of_another_holder_serves_nothing_before_a_sync`
- **Cost:** None.

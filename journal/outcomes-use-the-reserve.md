# Outcomes used the whole reserve of a full disk, and deletes then failed

- **Found by:** The project's own records, from a hint by an independent tester (a model).
- **Symptom:** Another program filled the filesystem while requests ran. After their outcomes, the store refused 199 of
  200 tombstones, and kept the content. On two such nodes, DELETE got 503.
- **Cause:** Outcomes and tombstones could grow the database to the same limit. A tombstone goes to the table's last
  page, so it can need a new page although it frees space in an older one.
- **Fix:** Outcomes use half of the reserve, and erasures up to three quarters.
- **Test:** `test_deletes_succeed_after_outcomes_have_used_their_part_of_the_reserve`
- **Cost:** None measured. The reserve is still finite.
- **Wrong guesses:** That hint blamed the tombstones of expiries. 3,000 of them prevented no delete.

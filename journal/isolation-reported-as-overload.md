# A node that had just been cut off answered 429

- **Found by:** `test_entry_node_with_no_reachable_peer_accepts_nothing`, once, on saturated cores.
- **Symptom:** The first prompt after a partition got 429 instead of 503 `insufficient_entry_nodes`.
- **Cause:** By reading, since that run's response was not kept: the stores were checked only before admission, which can wait
  5 s for a stage 0 that is unreachable but seems slow.
- **Fix:** The stores are checked again before a 429 from admission.
- **Test:** `test_node_that_is_cut_off_while_it_waits_for_admission_names_the_missing_stores`
- **Cost:** None.

The same test failed again on busy cores, and 5 of 17 repetitions of its first prompt got 429 after 0.2 to 0.3 s. The pipeline already
counted as silent, so the outage rule refused the prompt, while the stores still counted as responsive. A refusal in an outage now
reads the request's group first, which costs one round trip (`test_refusal_in_an_outage_is_429_only_if_a_majority_answers`). Another
run of that test got 429 for the prompt after the heal. Its message was not kept, so its cause is not known.

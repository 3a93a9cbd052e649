# A new prompt waited 24 s after its node had been paused twice

**Found by** an independent tester (a model). Three of five entry nodes froze 5 s after a fourth had been paused twice for 9 s.

**Cause.** Two stalls within 30 s added up to 20 s to every call's timeout, also after the node had recovered.

**Fix.** A node's own stalls lengthen its timeouts only within 2 s of a late timer. A call during which it stalls again does not count as
failed anyway. The wait is 4.1 s.

**Test.** `test_prompt_is_accepted_in_time_after_its_node_was_paused_twice` in `tests/entry/test_maintenance_recovery.py`.

**Cost.** None measured. A silent peer that had reported stalls still gets its allowance.

# After two entry machines were lost, a restart of all others blocked their requests

- **Found by:** The simulator, with seed 100565.
- **Symptom:** The requests that the two had held got 503 and did not run for `retention_s + stall_timeout_s`.
- **Cause:** Only running peers remembered that they had been synced when the two fell silent.
- **Fix:** Each store saves that set, once membership has declared its members dead. After a restart it counts if all other
  active stores have synced, and all that are not new, at least two with this one, have saved it too. A store that saw the
  two return has dropped them, and so blocks the others.
- **Test:** tests/entry/test_full_restart.py, `test_seed_with_two_lost_disks_and_a_full_restart_keeps_every_invariant`
- **Cost:** One more field in a store's status. Two cut-off stores that served a request which the other side deleted now
  also serve it after they restart.
- **Still open, one survivor or one simultaneous stop:** The survivor's disk and messages are the same whether the other
  two died with it, or acknowledged a DELETE afterwards and will return. Serving would be wrong in the second case, so only
  a new store at their addresses, which shows that their disks are gone, can end the wait
  (`test_request_on_one_surviving_disk_continues_beside_nodes_at_new_addresses`).
- **Still open, unknown ids:** Two dead machines look like two that are cut off together, and those may accept prompts. Any
  id could be theirs, so it gets 503 for 7 days (`test_unknown_id_is_denied_after_two_stores_were_replaced_at_new_addresses`).
  A refused connection is no proof of an exit, because a firewall also sends it. Prompts with an `Idempotency-Key` are
  accepted without delay meanwhile, as checked on real processes.
- **Still open, resumes:** A tester (a model) found that a resume without `X-Request-Digest` is 503 for the same 7 days, if
  one body can give two prompts or models. The client's tokens could come from those two stores, and nothing else in its
  request tells (`test_prompt_with_a_date_resumes_without_a_digest_after_two_stores_were_replaced`).
- **Still open, restarts in quick succession:** A store that was created after a loss, and restarted before it had saved
  that loss, looks like one that saw the store return. About one seed in 800 shows it, and any change of timing selects
  others: 370 did, and must pass again, while 495 is now expected to fail. Its nodes end up awaiting two lost addresses. Counting replaced stores
  with the saved ones, and saving before a death is declared, did not cure it. It needs a status field for stores never met.

# The prefix cache confirmed another caller's prompt

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** Two callers of one key that sent no `user` saw each other in `cached_tokens`. In 0.3.0, so did callers
  with different values of `prompt_cache_key`.
- **Cause:** The empty user was one cache namespace, and `prompt_cache_key` was ignored.
- **Fix:** `prompt_cache_key` is part of the namespace. A request with no identifying field has a namespace of its own.
- **Test:** `test_callers_without_an_identity_share_no_namespace`,
  `test_cache_namespaces_differ_unless_key_and_scope_are_equal`
- **Cost:** Such a conversation is prefilled anew at each turn. `stagewire chat` now sends a random salt.
- **Rejected:** Taking the previous answer in the next prompt as proof of identity. Greedy decoding lets anyone compute
  the answer to a guessed prompt.
- **Later:** That left coding agents without a cache. Their conversation headers and fields now act as `prompt_cache_key`,
  and a key can be declared personal. All ids of a request count together, and not the first that is present, because one
  of them may be a placeholder that many users send. `X-Client-Request-Id` is left out: some clients change it with each request.

## Equal conversation ids under different names

- **Symptom:** A caller with `session_id: 2, chat_id: 1` got `cached_tokens` from the prompt of one with
  `session_id: 1, chat_id: 2`. So did `chat_id: 1` from `session_id: 1`.
- **Cause:** The namespace had the set of the values, without their names.
- **Fix:** Each id includes the name of its header or field.
- **Test:** `test_equal_ids_under_different_names_share_nothing`

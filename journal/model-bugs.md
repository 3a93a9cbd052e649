# Bugs in model files and loading

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## A stage did not load after the Hub returned

- **Found by:** An independent tester (a model), from the code.
- **Symptom:** After a start without the Hub and without a checksum for `config.json`, every load failed until a restart.
- **Cause:** The first error was stored and raised again.
- **Fix:** Each load verifies `config.json` again. If the content that the process parsed was damaged, it asks for a restart.
- **Test:** `test_config_without_a_checksum_is_verified_when_the_hub_returns`
- **Cost:** None.

## One start with the Hub did not prepare a copied cache for other stages

- **Found by:** An independent tester (a model).
- **Symptom:** A machine that had served stage 0 online failed offline as the last stage: `tokenizer.json matches no
  checksum`.
- **Cause:** A process recorded the digests only of the files that it loaded.
- **Fix:** Once a digest from the Hub has verified one file, the process records those of all cached files that are no
  links.
- **Test:** `test_one_start_with_the_hub_makes_every_copied_file_verifiable_offline`
- **Cost:** One HEAD request for each copied file, once. The cache must be writable for that start.

## A copied cache was served unverified

- **Found by:** The project's own records.
- **Symptom:** Offline, damaged weights in a cache that was copied without its symbolic links changed the text.
- **Cause:** The link's target was the only offline source of a checksum, and a file without one was trusted.
- **Fix:** The names of the copied blobs, and the listing that `snapshot_download` saves, are further sources. A file
  without any is downloaded again, or refused.
- **Test:** `test_cache_that_was_copied_without_links_is_verified_offline`,
  `test_file_without_any_checksum_is_not_served`
- **Cost:** An intact copy of only `snapshots` needs one start with access to the Hub. With a mirror whose ETags are no
  digests, each file is downloaded twice at first.

## Damaged cached files changed answers

- **Found by:** An independent tester (a model).
- **Symptom:** With 1 MiB of zeros in its weights, a stage joined and changed the text. After a power loss left empty
  files, a node never started again.
- **Cause:** The commit was the identity, and the cache was trusted.
- **Fix:** Every Hub file is compared with its ETag, a SHA-256 or a Git blob id, and downloaded again if it differs. The
  ETag comes from the cache's link, a record or the Hub. The model API's checksums were the first choice, but a mirror
  omitted them.
- **Test:** `test_damaged_cached_file_is_refused_offline_and_downloaded_again_online`
- **Cost:** Each load hashed the stage's shards, until [checksums of chunks](weight-loading.md) replaced that.
- **Later:** [Copied caches](model-bugs.md#a-copied-cache-was-served-unverified).

### A rate limit ended a node

- **Symptom:** One 429 at the lookup ended a node with an empty cache. With a cache that had only the tokenizer, the
  node took that for the repository, and reported "has no model.safetensors" for ever.
- **Cause:** Every failure of the lookup counted as being offline, and a cache's listing counted as the Hub's.
- **Fix:** One retry loop around the lookup and around each file, for 408, 429 and 5xx. A cache's listing is marked as
  partial, and a missing file that a load needs makes the node ask again. That includes `tokenizer.json`, without which
  the last stage had no grammars under an unchanged fingerprint. A recorded commit id is not looked up again.
- **Not chosen:** The library's own retries cover downloads only, five times, without jitter or a message, so a response
  hook ends them. A time limit would only turn the wait into a restart, which sends more requests.
- **Not tested:** Downloads through Xet, whose client has its own retries. A stage repeats a failed load.
- **Tests:** `tests/model/llama/test_hub_retries.py`

## An old huggingface-hub let a damaged file be served

- **Found by:** An independent tester (a model), from the code.
- **Symptom:** With huggingface-hub 1.0, a copied cache and a mirror whose ETags are no digests, damaged weights were
  accepted and their digest was recorded.
- **Cause:** At least up to 2.4, `force_download` replaces the blob but not a snapshot file that is no link.
- **Fix:** The minimum version is 2.7, which replaces both.
- **Test:** `test_mirror_without_digests_replaces_a_damaged_copy_which_then_works_offline`, which fails with 1.0.
- **Cost:** A newer dependency.

## Other models were served as causal Llama

- **Found by:** An independent tester (a model).
- **Symptom:** A classifier, a bidirectional model and one with custom code answered with 200.
- **Cause:** Only `model_type` was read, and unused tensors were ignored.
- **Fix:** `architectures`, `auto_map` and `is_causal` are checked at start, and a stage refuses an unused tensor in its
  layers.
- **Test:** `test_other_model_with_a_supported_model_type_is_refused`,
  `test_layer_with_a_tensor_of_another_architecture_is_refused`
- **Cost:** A plain model with a leftover `auto_map` is refused too.

## Another user's cache could not be read offline

- **Found by:** An independent tester (a model).
- **Symptom:** The node exited at start.
- **Cause:** The commit's record had the mode 0600.
- **Fix:** It has the umask's mode, and is stored beside the model.
- **Test:** `test_cache_that_another_user_filled_works_offline`
- **Cost:** None.

## A paused stage kept others from loading

- **Found by:** An independent tester (a model).
- **Symptom:** No pipeline formed in 90 s.
- **Cause:** The kernel cache's lock had no timeout.
- **Fix:** After 10 s a process compiles for itself, and does not wait for that lock again.
- **Test:** `test_locked_cache_delays_only_the_first_kernel`
- **Cost:** On a very slow machine, several processes compile.

## A Hub id without a backend served random words

- **Found by:** An independent tester (a model).
- **Symptom:** The synthetic model answered under the real model's id.
- **Cause:** `backend` defaults to `synthetic`, which accepted any `name`.
- **Fix:** It refuses a Hub id, a directory, `revision` and `weight_format`. Requiring `backend` with every `name` was
  tried, and broke documented configurations that only label the synthetic model.
- **Test:** `test_name_without_a_backend_is_refused_only_if_it_names_a_real_model`
- **Cost:** A synthetic model's name has no slash. An alias may.

## A `chmod` kept a spare from loading

- **Found by:** An independent tester (a model).
- **Symptom:** The spare reported a changed model, although the bytes were the same.
- **Cause:** A new change time counted as new content.
- **Fix:** It only causes the file to be hashed again.
- **Test:** `test_file_whose_metadata_changed_is_still_served`
- **Cost:** None.

## A token that the weights lack failed forward passes

- **Found by:** An independent tester (a model).
- **Symptom:** 503 after five failures, for `<pad>` in `prompt` or `logit_bias`.
- **Cause:** Only `logit_bias` was checked, and against the tokenizer's size.
- **Fix:** Both are checked against the smaller size.
- **Test:** `test_token_that_the_weights_lack_is_refused`
- **Cost:** None.

## A commit on the Hub split the cluster

- **Found by:** The project's own records.
- **Symptom:** Without `model.revision`, later nodes had another fingerprint. They could not join, or read stored
  answers.
- **Cause:** Each start resolved `main` anew.
- **Fix:** A cache keeps its commit. Nodes publish theirs, and a new node restarts with the one that most nodes
  run. Preferring the oldest was rejected, because one stale cache would have restarted a whole cluster. A fingerprint
  of the contents would have changed every existing one.
- **Wrong guess:** At first only entry nodes published a commit, that of `[model]`. An independent tester (a model) found
  that a restarted stage of `[previous_model]` then left its pipeline, and that entry nodes never followed the stages.
- **Test:** `tests/scenarios/test_hub_commit.py`, `tests/model/test_commit_selection.py`
- **Cost:** Such a node starts twice. Following the branch needs `revision = "main"`.
- **What remains:** This release keeps the fingerprints of 0.3.0. One that changes a fingerprint would still fail
  unfinished requests, because a request runs only under the one that accepted it. No fix is possible without the old
  code: another fingerprint may select other tokens, and a client may hold tokens that the log lacks, so a continuation
  could mix two answers. See `test_request_has_its_whole_answer_after_a_fingerprint_change` (`xfail`).

## The default weight format was called lossless

- **Found by:** An independent tester (a model).
- **Symptom:** Its accuracy tests had been loosened.
- **Cause:** Keys and values are stored in 16 bits.
- **Fix:** The docs state the measured errors, and the tests assert them. Storing 32 bits would double KV memory and
  change the fingerprint.
- **Test:** `test_smollm2_logits_agree_with_the_unsplit_model`
- **Cost:** None.

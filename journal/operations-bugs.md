# Bugs in commands, status and keys

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## Disconnecting clients fired the failure alert

- **Found by:** An independent tester (a model).
- **Symptom:** One user caused the critical `StagewireRequestsFailing` with no fault.
- **Cause:** `abandoned` counted in `requests_failed_total`.
- **Fix:** It has its own counter.
- **Test:** tests/deploy/test_failure_counter.py
- **Cost:** None.

## An invalid key file wrote a key to the log

- **Found by:** An independent tester (a model).
- **Symptom:** A key in the position of a name appeared in `api_keys_reload_failed`.
- **Cause:** The messages quoted names, and the texts of msgspec and tomllib.
- **Fix:** Each word that is long enough to be a key is cut to 6 characters. A name that contains its key is refused.
- **Test:** `test_key_in_the_place_of_a_name_is_not_quoted`
- **Cost:** Long names are abbreviated in these errors.

## Refusals by the body budget fired no alert

- **Found by:** An independent tester (a model).
- **Symptom:** `status` reported the overload, but `requests_overloaded_total` stayed 0, so `StagewireOverloaded` could
  not fire.
- **Cause:** The dispatcher had its own counter, which saw only refusals by admission.
- **Fix:** The metric exports the count that `status` uses.
- **Test:** `test_status_shows_the_refusals_by_the_body_budget`
- **Cost:** None.

## `status` misjudged certificate chains

- **Found by:** An independent tester (a model).
- **Symptom:** An expired certificate that no client needs made a working node Down. A certificate that was not yet
  valid caused no problem.
- **Cause:** The node published only the earliest expiry in the file.
- **Fix:** It follows the issuers from the leaf, and treats certificates with one subject as alternatives. Both ends of
  the validity of the leaf and its intermediate are critical. An expired higher certificate is a warning.
- **Test:** `tests/api/test_certificate_chains.py`
- **Cost:** A node does not know its clients' roots, so a higher certificate that they do need is only a warning too.

## Wrong exits of `chat` and `demo`

- **Found by:** An independent tester (a model).
- **Symptom:** `chat` exited 2 after a failure at run time, and blamed the prompt for an output encoding error. `demo`
  ended in a traceback with a small context.
- **Cause:** `chat` made every client error a usage error. `demo` always asked for 120 tokens.
- **Fix:** `chat` exits 2 only for a refusal of its input, and escapes what the locale lacks. `demo` parses its prompts
  first, and fits its answers into the context.
- **Test:** tests/cli/test_exit_codes.py
- **Cost:** None.

## `chat` printed "Cancelled." while the request ran

- **Found by:** An independent tester (a model).
- **Symptom:** It happened after Ctrl-C before the 200, and when the cancel failed.
- **Cause:** The interrupt ended the submission before its id was known, and errors of the cancel were suppressed.
- **Fix:** The submission runs in a thread, and the cancel follows it there. A cancel that fails, or takes over 10 s, is
  reported.
- **Test:** `tests/cli/test_chat_cancel.py`
- **Cost:** Ctrl-C may take 10 s. A second one returns at once.

## The documents contradicted each other and the product

- **Found by:** An independent tester (a model).
- **Symptom:** Twelve statements differed or were missing, such as the 429 during an outage, the 503 for unknown ids, a
  stage's memory and the metrics that the alerts use.
- **Cause:** One fact was stated on several pages, with its conditions on only one.
- **Fix:** The pages were corrected against the code.
- **Test:** None compares the prose. `test_the_installation_steps_and_unit_commands_start_an_https_cluster` runs the
  commands of the operations page.

## SIGTERM in a node's first 0.3 s did not exit with 0

- **Found by:** An independent tester (a model).
- **Symptom:** The process ended by the signal.
- **Cause:** The handler was installed only once the event loop ran.
- **Fix:** A handler that exits with 0 is installed before the node's imports. Only the interpreter's own start remains
  uncovered.
- **Test:** tests/cli/test_early_signal.py
- **Cost:** None.

An independent tester (a model) found that SIGINT still exited with 130 there. It now has the same handler and test.

## A restart of all entry nodes reset the expected size

- **Found by:** The project's own records.
- **Symptom:** A missing pipeline was no longer reported.
- **Cause:** The peaks were only in memory.
- **Fix:** Each entry node saves them in its data directory. It uses them only if no peer has been running since they
  were saved, so a stale file reverts no drain.
- **Test:** `test_expected_size_outlasts_a_restart_of_all_entry_nodes`
- **Cost:** Nodes that are removed while all entry nodes are stopped count as missing for 24 hours.

## A failed reload silently kept a removed key

- **Found by:** An independent tester (a model).
- **Symptom:** Only a log line said that the key still worked.
- **Cause:** The cluster view knew nothing of reloads.
- **Fix:** A tag in the member record makes it a critical problem on every entry node.
- **Test:** `test_a_refused_key_file_is_critical_until_it_is_corrected`
- **Cost:** None.

## `status` said "Healthy" under overload and with an expired certificate

- **Found by:** An independent tester (a model).
- **Symptom:** It did so while 98% of prompts got 429. During a model change it named only the model that no stage had
  loaded. Tokens/s omitted requests without a client, and past counts shrank when an entry node was lost.
- **Cause:** The diagnosis covered only members and pipelines. Tokens were counted at delivery, and counts came from the
  current reports.
- **Fix:** See [cluster-diagnosis.md](cluster-diagnosis.md#healthy-when-it-was-not).
- **Test:** `test_overload_is_not_healthy`, `test_a_certificate_that_expires_is_refused_and_is_renewed`,
  `test_a_model_change_names_the_model_that_serves`, `test_requests_without_a_client_count_in_the_throughput`,
  `test_past_counts_outlast_an_entry_node`
- **Cost:** A critical problem no longer implies `health: down`.

## `status` said "Healthy" with a full disk

- **Found by:** An independent tester (a model).
- **Symptom:** New requests had only two copies, and nothing named the node.
- **Cause:** The entry nodes' reports lacked the state of their stores.
- **Fix:** A store that is unwritable, is still copying or waits for a dead store is a warning with an address and a
  remedy.
- **Test:** `test_store_problem_of_another_entry_node_degrades_the_cluster`
- **Cost:** None.

## The installation steps did not run as written

- **Found by:** An independent tester (a model).
- **Symptom:** They used `stagewire` before installing it, and the certificate covered one host.
- **Cause:** The page's test defined `stagewire` as a shell function, and used one host name.
- **Fix:** The steps are corrected, and a test runs them. The units were not started by systemd itself.
- **Test:** `test_the_installation_steps_and_unit_commands_start_an_https_cluster`
- **Cost:** None.

## The documented load balancer blocked accepted requests

- **Found by:** An independent tester (a model).
- **Symptom:** With HAProxy checking `/health`, as docs/operations.md said, polls, resumes and cancels got its 503 while the
  last pipeline drained, and while a stage was missing. The Python client and the proxy, given the entry nodes, were served.
- **Cause:** `/health` says whether a node can serve a new prompt, so it fails on all nodes at once.
- **Fix:** The documented setup falls back to `/live` when no node is healthy. With it, HAProxy 2.6 passed all three calls
  in both states.
- **Rejected:** Answering 200 when no other node is healthier. A node that reaches no pipeline cannot tell an outage from its
  own partition, and operators wait for `/health` between restarts.
- **Test:** None in the suite, because no code changed.
- **Cost:** None.

## A key file's text or path became keys

- **Found by:** An independent tester (a model).
- **Symptom:** With either in `STAGEWIRE_API_KEYS`, the bearer tokens `key`, `=` or the path were valid.
- **Cause:** The variable was split at any whitespace, and nothing was checked.
- **Fix:** It is split at commas and line breaks. A path, or an item with whitespace, a quote or a final colon, ends the
  start with code 2.
- **Test:** `test_variable_refuses_the_text_or_the_path_of_a_key_file`
- **Cost:** Keys that only spaces separate, which was never documented, are refused.
- **Rejected:** A minimum length, because short keys in the variable were documented to work.

## `reference` ignored the previous model, and stopped at a failure

- **Found by:** An independent tester (a model).
- **Symptom:** `model_not_found` for a request that the cluster answered, and a traceback in place of later lines.
- **Cause:** It loaded only `[model]`, and caught only invalid requests.
- **Fix:** A body that `[model]` refuses goes to `[previous_model]`. A failed generation is an error line.
- **Test:** `test_request_for_the_previous_model_is_answered_by_it`, `test_lines_after_a_failed_generation_are_answered`
- **Cost:** Both models may be in memory.

## A restart made `status` forget a crash

- **Found by:** An independent tester (a model).
- **Symptom:** After a crash and a routine restart of another node, the cluster was "Healthy" at its reduced size.
- **Cause:** The drain lowered the expected size, and the node's return counted as the crashed node's replacement.
- **Fix:** A node that joins at a drained address restores the size. So does one at a new address within 5 minutes of a
  drain that followed a crash.
- **Test:** `test_restart_of_a_healthy_node_hides_no_crash`
- **Cost:** A replacement at a new address within 5 minutes of a permanent drain leaves one node reported as missing.

## A key rotation hid the old key's requests

- **Found by:** An independent tester (a model), and the project's own records.
- **Symptom:** Nobody could read, cancel or delete them.
- **Cause:** A request belonged only to a hash of its key.
- **Fix:** It also belongs to the key's name. Unnamed keys still share no request, because nothing says that they are
  one team.
- **Test:** `test_requests_of_a_name_outlast_the_rotation_of_its_key`
- **Cost:** None.

## `status` printed entry URLs that refused connections

- **Found by:** An independent tester (a model).
- **Symptom:** It happened with `--http [::]:PORT` beside an IPv4 `--listen`, and the reverse.
- **Cause:** The URL of a wildcard took the advertised host, whatever its address family.
- **Fix:** Such a node publishes no URL.
- **Test:** `test_wildcard_of_another_address_family_publishes_no_url`
- **Cost:** None.
- **Rejected:** A dual-stack socket, which would open existing deployments to IPv4 clients.

# One schema blocked other users' requests

- **Found by:** An independent tester (a model).
- **Symptom:** `allOf` with 100 `multipleOf` held the only parser thread and gigabytes.
- **Cause:** The work budget and llguidance's fuel were taken to bound all work. They do not.
- **Fix:** A fork server compiles each schema with limits of 10 s of CPU time and 512 MiB. Parsing returns the
  compilation without running it, and a queue shares four of them among keys and users. That schema now gets 400 in 2.6
  s. A pool of workers was rejected: each would load the vocabulary, again after every abort.
- **Test:** `tests/model/test_fork_server.py`, `tests/api/test_compilation_queue.py`
- **Cost:** With SmolLM2, the first schema takes 1.1 s and starts a process of 130 MiB. A small later one takes 35 ms.
  Callers of one key without `user` share two compilations, and two keys can fill all four.

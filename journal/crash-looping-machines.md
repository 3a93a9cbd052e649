# Two machines that crashed after each restart failed an ordinary request

- **Found by:** The project's own tests, in the simulator.
- **Symptom:** A request ended with `generation_failed` although a healthy pipeline was ready, on 2 of 4 seeds.
- **Cause:** Its retries returned to the restarted pipelines, and their four crashes counted against the request.
- **Fix:** The last attempt prefers a pipeline on which the request has seen no crash.
- **Test:** `test_two_machines_that_crash_at_every_pass_fail_no_request`
- **Cost:** The fourth crash of a fatal request hits a further pipeline if there is one. A takeover forgets the
  pipelines, and keeps the count.

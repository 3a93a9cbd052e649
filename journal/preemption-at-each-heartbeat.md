# A request without a client was preempted and started again at each heartbeat

- **Found by:** The project's own records. Reproduced on real processes.
- **Symptom:** Two requests had 110 attempts in 12 s, with no fault.
- **Cause:** Stage 0 started a short request by a replay time for its own context, and preempted it by that for the longest
  context.
- **Fix:** One condition decides both.
- **Test:** `test_preempted_request_does_not_start_again_at_each_heartbeat`
- **Cost:** Such a request now waits, the oldest for at most 10 s.

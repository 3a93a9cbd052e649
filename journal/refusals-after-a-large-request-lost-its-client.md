# One large request without a client made every prompt get 429

- **Found by:** An independent tester (a model).
- **Symptom:** A request reserved over half of the KV budget, and its client left. From 10 s later, every prompt got 429.
- **Cause:** To [keep room for copies](copies-evicted-by-admitted-load.md), stage 0 preempted it for any prompt. After 10 s
  without a token, the oldest such request stops being preemptible, and admission then counts its whole reservation.
- **Fix:** A request without a client yields only if the blocks that it has filled displace copies, and a replay of the other
  streams would be late. Stage 0 repeats the check as it grows, and preempts the newest first.
- **Test:** `test_large_request_without_a_client_causes_no_refusal`
- **Cost:** A stream whose replay takes under 20 s may lose its copy to such a request. If the oldest one does have to yield
  for 10 s, admission still counts it like a request with a client.

# The documented load balancer blocked accepted requests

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

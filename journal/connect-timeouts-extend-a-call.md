# Open: lost entry machines extend a call's 120 s

- **Found by:** An independent tester (a model).
- **Symptom:** With all packets of seven entry nodes dropped, a non-streaming call through the proxy ended after 177 s.
- **Cause:** The deadline starts after the first round over all nodes, and a connect timeout does not check it.
- **Fix:** None was tried.
- **Test:** `test_connect_timeouts_do_not_extend_the_resume_timeout` (`xfail`)

# One clock that was hours ahead at boot failed running requests

- **Found by:** An independent tester (a model).
- **Symptom:** One of three entry nodes restarted with its clock 8 hours ahead. Clients resumed there during 0.5 s of packet
  loss, and 20 of 20 requests ended with `request_expired`.
- **Cause:** That node's copies were dormant, and a resume may overlook late stores. The failure was chosen from the lookup's
  one copy, and was proposed although the holders' promises showed live copies.
- **Fix:** The failure is chosen from the copy that the promises give, and waits for every holder that is not silent.
- **Test:** `test_one_dormant_copy_does_not_fail_a_running_request`
- **Cost:** Such a resume waits for one fsync on each holder.

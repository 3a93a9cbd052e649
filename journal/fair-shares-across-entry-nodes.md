# A flood on one entry node starved keys on the others

- **Found by:** An independent tester (a model).
- **Symptom:** 88% of the requests of a key far below its share got 429.
- **Cause:** Each node divided only its own streams among the keys that it saw.
- **Fix:** Entry nodes exchange their stream counts by key and user each second, and compute shares over the cluster.
- **Test:** tests/api/test_fair_shares.py
- **Cost:** One more small report per second between entry nodes.

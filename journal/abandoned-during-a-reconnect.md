# A stream was abandoned during a reconnect of 0.5 s

- **Found by:** An independent tester (a model).
- **Symptom:** While another user of its key kept closing streams, a stream's resume after the restart of a load
  balancer got `abandoned`.
- **Cause:** At twice a key's limits, requests were abandoned in the order of their creation. A long stream went first
  as soon as it lost its connection.
- **Fix:** They are abandoned in the order in which their clients left.
- **Test:** `test_request_whose_client_left_first_is_abandoned_before_an_older_one`
- **Cost:** None. The order across entry nodes depends on their clocks. A node cannot tell a reset by a load balancer
  from one by the client, so a request still ends once later ones fill twice the limit.

# A lone large stream was copied within its site, although the other site was idle

- **Found by:** An independent tester (a model).
- **Symptom:** Three of four pipelines were lost with their site. The only stream, with 23% of one KV budget, paused for 46
  s.
- **Cause:** [An earlier fix](large-copies-at-a-small-site.md) assumed that every pipeline of the site had reserved as many
  blocks. A single remote pipeline was also chosen only in turn with the local ones.
- **Fix:** The copy also goes to another site if each pipeline there has room for all that this site has reserved. It moves
  to the partner once that ends.
- **Test:** `test_lone_large_stream_survives_the_loss_of_its_site`
- **Cost:** Such a request is copied again when the load grows.
  [A later fix](burst-moved-a-remote-copy.md) returns the copy when the load falls.

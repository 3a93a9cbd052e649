# With unequal sites, large KV copies evicted each other

- **Found by:** An independent tester (a model).
- **Symptom:** Three pipelines at one site and one at another each ran a stream of 45% of the KV budget. The loss of a stage
  paused a stream for up to 47 s.
- **Cause:** A partner at the same site was never used, so three copies went to the one remote pipeline.
- **Fix:** It is used once the pipeline's reserved blocks exceed its share of the other sites' room for copies.
- **Test:** `test_large_copies_do_not_share_the_only_remote_standby`
- **Cost:** Such a copy is lost with its site. Smaller copies can still compete with those of a remote pipeline's own partner.

# One start with the Hub did not prepare a copied cache for other stages

- **Found by:** An independent tester (a model).
- **Symptom:** A machine that had served stage 0 online failed offline as the last stage: `tokenizer.json matches no
  checksum`.
- **Cause:** A process recorded the digests only of the files that it loaded.
- **Fix:** Once a digest from the Hub has verified one file, the process records those of all cached files that are no
  links.
- **Test:** `test_one_start_with_the_hub_makes_every_copied_file_verifiable_offline`
- **Cost:** One HEAD request for each copied file, once. The cache must be writable for that start.

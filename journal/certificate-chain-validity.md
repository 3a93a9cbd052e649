# `status` misjudged certificate chains

- **Found by:** An independent tester (a model).
- **Symptom:** An expired certificate that no client needs made a working node Down. A certificate that was not yet
  valid caused no problem.
- **Cause:** The node published only the earliest expiry in the file.
- **Fix:** It follows the issuers from the leaf, and treats certificates with one subject as alternatives. Both ends of
  the validity of the leaf and its intermediate are critical. An expired higher certificate is a warning.
- **Test:** `tests/api/test_certificate_chains.py`
- **Cost:** A node does not know its clients' roots, so a higher certificate that they do need is only a warning too.

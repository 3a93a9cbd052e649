# Repair left all copies at one site

- **Found by:** An independent tester (a model).
- **Symptom:** After one replacement or a short outage of a site, the loss of the other site lost requests.
- **Cause:** Only the first choice of holders looked at sites.
- **Fix:** `choose_replacements` prefers a second site, and adds one even to three holders. A drain requires it too.
- **Test:** `test_repair_keeps_a_holder_at_a_second_site`
- **Cost:** Requests from a site's outage get a fourth copy.

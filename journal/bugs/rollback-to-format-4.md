# A second upgrade after a rollback to format 4 erased answers

**Found by** an independent tester (a model).

**How it showed.** Two of three nodes were rolled back to 0.5.0 and accepted 50 prompts. After the second upgrade of all three,
all 50 answers were 404 at 13 s of their 60 s.

**Cause.** Format 4 closes no view, so both histories had `clock_id` 0, and a distant view counted as a descendant. The rows came
under the clock of the first upgrade, which was ahead. After a first upgrade of over `retention_s` + 1 hour, the import would also have
taken them for requests whose tombstones were dropped, since it compared times of the two clocks.

**Fix.** `View.origin_ids` names the last view of format 4 in a history, with its ancestors. A view continues only those, and the
views with the same origin. All other rows are imported with their remaining retention. That also holds if the rolled-back nodes change
views in format 5 before the third returns. Such a request is never erased for its age. It is imported if its record's wall-clock
time is too recent for a dropped tombstone, and otherwise the watermark decides whether it is withheld.

**Test.** `test_second_upgrade_keeps_the_requests_of_a_rollback_to_format_4`.

**Cost.** A view grows by 10 bytes, or by up to 156 in an upgraded group, which is about what format 4's ancestors took. A store that
missed over 16 views before the upgrade imports its rows instead of handing them over.

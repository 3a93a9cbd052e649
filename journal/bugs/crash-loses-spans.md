# An entry node's crash loses the spans that wait for their export

**Found by** an independent tester (a model). 40 requests completed, their entry node was killed 1 s later, and none had a span. Release 0.5.0 did the same.

**Cause.** `FinishReporter` closes its claim once the subscribers have returned, and the SDK exported its queue only every 5 s.

**Partly fixed.** The default delay is 0.2 s, so a crash loses only the spans of that time and of the export in flight. Closing the claim after the
export was rejected without a trial: a replacement claim repeats the whole report, so each crash would duplicate `request_finished` events and usage
counts, and a silent collector would keep every claim open. A full fix needs a second claim for the spans alone.

**Tests.** `test_export_delay_is_short_unless_it_is_configured`, and the strict xfail
`test_spans_are_exported_after_a_crash_of_the_reporting_node`, in `tests/api/test_tracing.py`.

**Cost.** Up to five exports a second, in the SDK's thread.

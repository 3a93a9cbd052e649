# The trace collector's credential was logged

**Found by** an independent tester (a model). With quotes or a colon in `OTEL_EXPORTER_OTLP_HEADERS`, `trace_export_failed` had the whole
`Authorization` header.

**Cause.** The event copied the SDK's message, whose argument is the header that it could not parse.

**Fix.** Messages of the header parser are logged without their arguments. A `RuntimeError` of the exporter's setup now gives
`tracing_unavailable` too, instead of ending the node.

**Test.** `test_invalid_header_of_the_collector_is_reported_without_its_value`.

**Cost.** The event does not say which header is invalid.

# The dashboard showed wrong counts and events, and stopped polling a timeline

**Found by** an independent tester (a model), in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A restarted entry node showed fewer failovers and no deaths. | It summed only the reports that it had received itself. | Peers send their past counts and events until it acknowledges them. Counts merge by their maximum for each node. |
| A timeline stayed on "Failed to fetch", and its link did nothing. | Every error was final, and an equal fragment fires no event. | Temporary errors are retried, and a click always looks the id up. |
| A stage that moved was "the last spare". | Every new holder counted as one. | The event names both names, and the new vacancy. |
| "Overloaded" beside a low utilization, or an outdated reason. | The figure is a mean of 30 s, and the reason is the latest refusal's. | The problem says both. |
| A prompt during an outage had no cause. | The timeline recorded none before the first attempt. | The `admission` span names a lost stage. |
| The vacancy that ends an outage was hidden. | The list was in order of pipelines. | The most complete pipeline comes first. |
| An error replaced the id, and a wait had no status. | | The id stays, and the wait can be cancelled. |
| Clipped axis labels, no way to change the key, stage 1 matching stage 10. | | Compact labels, a button, and an exact match of whole names. |

**Tests.** `api/test_regrouping_events.py`, `test_timeline_recovery.py`, `test_dashboard_controls.py` (also HTML in an answer), and
`test_a_prompt_that_arrives_during_an_outage_names_the_lost_stage`.

**Cost.** About two larger reports from each entry node when another one starts, and one more field in a stored timeline.

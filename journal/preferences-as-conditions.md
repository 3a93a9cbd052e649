# Placement preferences left pipelines unformed

**Found by.** An independent tester (a model).

**Symptom.** No pipeline formed although enough nodes were idle: if one was at another site, had crashed twice, or stood
behind five local spares that accepted no connection.

**Cause.** Substitutions required the same latency group and a reliable node. Assembly used every node of a site,
reliable or not, before another site's. An unresponsive spare was withheld for only as long as the next one took to
fail. The replacement of a slow stage had the first two conditions too.

**Fix.** Substitutions try near and reliable nodes first, and then any. Reliable spares of all sites precede unreliable
ones. The hold-down doubles up to 24 s. If the port of a node that ignored a suggestion is silent, the ports of all
spares are checked at once, so that the delay does not grow with their number. Any spare whose measured distance costs
less than a stage's slowness may replace it.

**Tests.** tests/placement/test_preferences.py, and
`test_spare_at_another_site_replaces_a_slow_stage_only_if_its_distance_costs_less`. The property test of the number of
pipelines no longer removes sites from its input.

**Cost.** A local pipeline may become one that spans sites, if that completes another.

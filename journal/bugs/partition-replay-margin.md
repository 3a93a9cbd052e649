# A test of replays after a partition has a margin of under a second

**Found by** the project's own records. At commit eefab5ab, seed 2 of `test_smaller_side_of_a_partition_resumes_as_fast_as_its_links_allow`
failed: its longest stall was 16.02 s, and its limit 15.87 s.

**Cause.** The limit is computed from the run's own lost work, and any change of the simulator's schedule draws another run. In that one, the
two longest replays, of 1,022 and 1,040 positions, went to one pipeline, and the later was not moved while others became idle. It ended 3 s after
all other streams. The scheduler has no new defect: with eight seeds each, the smallest margins were 0.27, 0.61 and 0.63 s at 557b8101, and
1.09, 1.25 and 2.30 s after all fixes, where seed 2 stalls for 15.47 s under a limit of 16.72 s.

**Not fixed.** The test is unchanged. Moving a queued replay to a pipeline that has become idle belongs to the known pauses after a large
partition.

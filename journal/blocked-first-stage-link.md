# A ready pipeline that could open no sequence

**Found by.** An independent tester (a model).

**Symptom.** With TCP, or only large packets, dropped between stage 0 and a stage other than its successor, a prompt got
no token and no error for 14 minutes. `status` said healthy, and spares stayed idle.

**Cause.** Stage 0 opens sequences over a direct link to each member, but readiness covered only the ring. Each epoch
was ready for 6 s, until the connection timed out, and readiness cleared the record of failures.

**Fix.** Stage 0 sends each member its own `Commit`, padded beyond a jumbo frame, and a member counts towards readiness
only after it has arrived. `Prepared` and the planner's probes have the same padding, since an activation may be smaller
than a packet. On real processes the prompt now completes after 17 to 19 s.

**Tests.** `test_pipeline_is_not_ready_while_a_link_of_its_first_stage_drops_large_packets`.

**Cost.** 18 KiB for each member in each epoch. A path that starts to drop large packets later is noticed only when a
message times out on it.

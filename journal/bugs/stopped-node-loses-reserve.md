# A disk that filled while its node was stopped lost the reserve

**Found by** an independent tester (a model). After the start, both reserve files had 0 bytes, and another node's reboot gave 503.

**Cause.** A stop kept the write-ahead log's space only on a nearly full disk. The start then freed the whole reserve file for the log.

**Fix.** Every stop keeps that space.

**Test.** `test_stopped_store_keeps_the_space_of_its_write_ahead_log`.

**Cost.** A stopped node's directory is 4 MiB larger, and a stop has two more fsyncs.

**Limit.** Release 0.5.0 keeps no such space, so an upgrade on a disk that another program keeps full can still lose the reserve.

# With `kv_disk_mib`, the KV file never shrank on a full disk

**Found by** an independent tester (a model). An entry node on the same disk refused prompts.

**Cause.** The file was truncated at 3/2 of its share, and a configured file's share is 7/8 of itself and the free space.

**Fix.** The tolerated excess is also limited to the free space. The file went from 200 to 177 MiB, and shrinks again
every 5 s while the disk stays full.

**Test.** `test_file_with_a_configured_size_shrinks_when_other_files_fill_the_disk`.

**Cost.** None measured. The threshold of a file with the default size is unchanged.

# An edited copy of a model directory served the original

**Found by** the project's own records, and reproduced by an independent tester (a model).

**How it showed.** A copy with the original's manifest, sizes and times, and an edit that the 64 samples missed, had the
original's fingerprint. On a machine that had run the original, the weight cache supplied the original's weights. A peer
could do the same.

**Cause.** Only packing read the file, and nothing distinguished sampled checksums from computed ones.

**Fix.** `FileChecksums.is_hashed` does. For sampled files, the weight cache's name includes their inodes and change
times, so the first load of each copy misses the cache and verifies the stage's tensors. A difference is an error, and no
peer is asked. A stage that has only some of its files verifies those before it asks a peer.

The twin: the error advises deleting the manifest, but the machine's own record kept the sampled checksums. They now
count only while the manifest has the same digest.

A tester (a model) saw that a manifest of release 0.5.0 lacks the field, so its original counted as a copy for good, and a
damaged stage there asked no peer. Such an original is now hashed once. Trusting the old manifest was rejected, because
0.5.0 could write sampled checksums into it (`test_original_with_a_manifest_of_release_0_5_is_hashed_once`).

**Rejected.** Verifying all chunks of a copy when it is opened is simpler, and would serve the edited model. But then
every node, entry nodes too, reads the whole model. Verifying the stage's tensors at each start undoes the weight cache.

**Test.** `tests/model/llama/test_loading.py::test_edited_copy_does_not_get_the_weights_of_the_original`.

**Cost.** One packing for each new copy, so also for each container whose files get new inodes. A stage whose copy is
damaged no longer loads from a peer, because damage and an edit look alike.

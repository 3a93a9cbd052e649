# A damaged kernel cache gave wrong tokens

**Found by** an independent tester (a model).

**How it showed.** With one flipped bit in the cached `attend_segment`, a stage passed its self-test and SmolLM2's answer
differed from the reference. With one zeroed page, every start ended with SIGSEGV.

**Cause.** numba runs whatever machine code its cache has. The files were deleted only after a Python exception.

**Fix.** Each kernel has a directory, and a record with the XXH3 of every file in it, written after a compilation. Under
the kernel's lock, a directory that differs from its record is deleted before numba sees it. The index is covered too,
because a damaged one can select another kernel's file.

The twin: if its directory is not writable, numba falls back to `__pycache__` or the user's cache, which have no record.
`CACHE_LOCATOR_CLASSES` now allows only our directory.

**Not done.** The self-test still has 33 positions. A longer one would catch only some flips, so it is no substitute for
the checksum. Damage between the verification and numba's own read is not detected.

**Test.** `tests/model/llama/test_kernels.py::test_cache_file_with_a_flipped_bit_is_compiled_again`.

**Cost.** numba 0.62 instead of 0.61. Loading and running the self-test from a warm cache takes 0.05 to 0.07 s of CPU
time, against 0.05 to 0.06 s.

# A stage used up to four times its KV budget

**Found by** independent testers (models), with ordinary traffic. All sizes are resident MiB of real processes.

| Cause | Fix | Before | After | Manual |
|---|---|---|---|---|
| A slab's padding was resident, and not counted. | The slab size leaves at most 1/64 of padding, which the budget counts. Slots become resident one huge page at a time, so larger slabs keep the reserve. | 2,635 | 2,137 | 2,128 |
| Sequences that computed equal blocks each kept a buffer, which counted once. | `BlockManager.duplicate_count` counts them. | 1,263 to 1,831 | 1,110 | 1,104 |
| Each finished request kept the keys of all its blocks, and the standby its own copies. | The standby shares the blocks' keys. Conversations count against the budget, and get at most an eighth. | 339 | 105 | 112 |
| The last stage had a list of Python integers for each prompt. | The lists share one object for each id. | 808 | 321 | 208 |

**The same mistake elsewhere,** found by reading:

- Token ids, incomplete blocks, copied rows, logprobs and retentions were outside the budget. They are now summed each
  second, and displace the prefix cache. They displace no standby copy, which admission has promised.
- A conversation that was replaced during its copy left a retention on the standby for 120 s. It is now released.
- Each block of a common prefix had its own tuple of up to 128 idle request ids. They now share one.

**Rejected.** Letting a cache adopt the stored block needs a new method in every backend. Charging the former padding
would have cost up to a fifth of the capacity. Dropping the oldest conversation of any namespace would let one
classifier remove every agent's protection.

**Test.** `tests/pipeline/test_memory_overhead.py`. Its last test bounds the peak resident size of real processes
under mixed traffic. No test runs under a cgroup limit.

**Cost.** No time beyond the noise: 250 requests took 6.7 to 8.1 s, and 6.8 to 7.4 s before, with equal text. The prefix cache is smaller by what it used to exceed. A slab can be larger, so a shrinking budget returns
memory in larger units. An `array` in `SamplingState.token_ids` saved 4 more bytes for each token, and gave the table's figure (380 MiB without it). It was undone,
because a custom backend's comparison with a list would silently be false.

**Open.** Admission reserves a shared prefix once, but each stream keeps about 16 bytes for each of its tokens. If those
and the blocks in use together exceed the budget, there is nothing to evict: the last row above, with rows of 16 bytes.
Reserving them would refuse two thirds of those streams. The test is
`test_streams_with_a_shared_prefix_and_tiny_rows_fit_the_budget` (xfail). Not counted either, and not measured: the token
archive, and stage 0's logprobs and waiting prompts.

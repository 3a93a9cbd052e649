# Requests with one long prefix started in cubic time

**Found by** an independent tester (a model). 300 prompts with one cached system prompt of 20,000 tokens waited up to 115 s for their
first tokens with no fault, and paused for 72 s after a stage was killed.

**Cause.** A follower preferred a base for which it would wait to one that already had the prefix. An attempt that is still opening has
nothing yet, so followers opened one at a time. After each opening, every waiting follower compared its whole prompt with every running one.

**Fix.** Among the bases with the longest common prefix, one that has computed it wins, so all followers start together. `PrefixOrder`
keeps the long attempts sorted by their input, with the common length of each adjacent pair. An attempt then costs two comparisons in
its life, and every other common length is a minimum over those pairs.

Hashes of every 4,096 positions were the other candidate. They cannot tell which of several bases shares the most within the last 4,096
positions, so subagents would have computed and reserved those again.

**Tests.** `test_subagents_of_a_cached_prefix_start_together_after_two_comparisons_each`, and
`test_neighbors_equal_those_of_pairwise_comparisons` for the order.

On real processes, one run each on four shared cores: the burst's longest wait fell from over 46 s to 2 s, and the pause after a kill from
over 56 s to 3 s. With a burst of 3,000, no accepted prompt waited over 2 s.

**Cost.** None was measured. Each start still walks the pipeline's attempts once, as it does without a shared prefix.

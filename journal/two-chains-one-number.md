# Two chains ran under one pipeline number

**Found by.** The project's own records.

**Symptom.** Both sides of a partition completed one pipeline from their spares. The lower epoch kept processing after
the higher had started. No activation crossed, and the text was right.

**Cause.** Any survivor kept its pipeline's number, and both sides chose the lowest unused number for a new pipeline.

**Fix.** For unpinned nodes: while an entry node is dead or silent, only the side with most of a pipeline's members
fills it, and stage 0 breaks a tie. The others regroup under a new number, and each planner draws those from its own
sequence. The sequences differ if the entry nodes knew each other before the partition. It stays open for pinned nodes.
A pinned node may serve under one number only, and no node can tell a partition from the loss of the other machines. A
side must therefore either complete the pipeline under that number, or stay down after an ordinary loss of half of its
members, which breaks the promise to resume. A quorum of entry nodes does not decide it either: two of four must serve
after the loss of the other two, and a pinned replacement claims its name with no planner at all.

**Tests.** `test_sides_of_a_partition_share_no_pipeline_number`. Its pinned cases are expected to fail.

**Cost.** For up to 20 minutes after an entry node has died, a pipeline that loses most members changes its number, and
new numbers have gaps.

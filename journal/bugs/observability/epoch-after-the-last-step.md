# The report counted every step twice

**Found by** a model tester, in about 1 of 6 runs whose first change of members followed the last commit.

**Cause.** A node that has seen the end ignores later views, so its totals stay those of its current epoch. A node that saw the view first sent the same totals as earlier ones, and both
were added.

**Fix.** A node that has ignored a view also ignores the earlier totals of that epoch.

**Test.** `NodeThatSeesAnEpochBeforeTheEndDoublesNoTotals`.

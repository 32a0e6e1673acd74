# A torn commit of 16 MB blocked a node's restart for minutes

**Found by** a model tester of recent fixes, with random kills and a persistent histogram of counts. It is a regression of the search for intact commits behind a damaged one.

**Cause.** That search hashed a payload at every offset whose 8 bytes were a size that fits the file. The upper bytes of a whole number, with the zeros that follow, read as
about 4.2 million.

**Fix.** An offset is hashed only if its steps ascend, and its number of reductions fits its size. A second tester passed that filter with many
short reductions, whose keys look like sizes and counts. So the step must also be at most 2^40, and not before that of the first reduction.

**Rejected.** A test of the steps alone: the next values read as 4.2 million too, so half of the offsets would pass.

**Test.** `DamagedCommitOfWholeNumbersIsSkippedQuickly`, `DamagedCommitOfShortReductionsIsSkippedQuickly`.

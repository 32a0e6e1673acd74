# After a power loss, `--from` with each host's own directory worked at no step

**Found by** a model tester of the operator's tools. Of 12 directories, 5 ended at step 44 and 7 at step 40. The 7 refused step 44 as
not committed, and the 5 refused step 40 as dropped.

**Cause.** Each node needed the commit in its own source. A non-voter has the records, but stores commits only every 1.5 s.

**Fix.** Such a node offers its records without the commit, and takes the digest from the run's origin. It ranks below the nodes
that have the commit, so one of those founds the run, or else all refuse the step. The census compares the records with the digest.
A node with its own directory now also offers all its records beside its share of the source's archive, because the nodes may disagree
on which of the two has the step.

**Test.** `test_own_source_directory_may_lack_the_commit` fails without the fix.

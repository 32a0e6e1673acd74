# `min_copies` was 3 while a replacement node lacked the commits

**Found by** a model tester of membership. Two disks were lost after `status` showed 3 copies, and the third had 28 of
257 commit files.

**Cause.** `Auditor::update_redundancy` counted segments only.

**Fix.** `count_history_copies` bounds `min_copies` and `min_failure_domains` by the holders of each commit range. A
member counts only after it has read the commit files of earlier processes once.

**Test.** `HistoryRedundancyTest.MinCopiesOmitsAReplacementWithoutTheHistory`.

# An evicted root reported its old copy count for later steps

- **Found by:** a model developer, with seed 5830 of `fault_campaign`.
- **Symptom:** a root that was paused and evicted woke up, received the commits of later epochs, and reported them with
  `min_copies` 3. The members of its own epoch held only 2 copies of some records. No data was lost.
- **Cause:** `Auditor::get_redundancy` gives no count once another root has committed a step. It tested the storage
  layer's committed step, but an evicted node passes no commits to that layer, while the step in its status advances.
- **Fix:** it also tests the step of the status, with which the count is reported.
- **Test:** `StatusTest.EvictedRootReportsNoCopyCountForLaterCommits` runs that seed.

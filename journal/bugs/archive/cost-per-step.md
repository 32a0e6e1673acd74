# The time to archive a step grew with the number of steps

**Found by** a model tester of storage.

| symptom | cause | fix | result |
|---|---|---|---|
| With 60,000 directory entries, a step took 79 ms instead of 10. | The check for a later job listed the directory before each manifest. | A listing is reused for 50 µs per entry. Since an archive of [two writers](../identity/survivor-skips-archive-check.md) resumes, a late notice harms no step. | 7 ms, against 8 ms without the entries. |
| A run of 3,000 tiny steps with `--keep-every 1` had not ended after 200 s. | The backlog at the end is written newest first, and each write tried to read every missing earlier manifest. | After the newest step, the others are written [oldest first](backlog-manifests.md). | Under 20 reads of manifests per step. |

Each figure is of one run.

**Test.** `Archive.BacklogAtTheEndTakesFewReadsPerStep`. The reuse of a listing has none.

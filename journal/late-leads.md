# Reports that were not investigated

Model testers reported these. None was reproduced independently, and none has a test or an attempted fix.

- By the code, the refinement criterion sees the state after a solve that precedes the first kernel.
- While one node serves a slow consumer after `stop`, restarted nodes show as finished. Seen once.
- One hung disk of five stalled commits for about 17 s.
- `read_archived_variables` falls back to an older manifest after a read error, so `prune --archive` could use old settings.
- A directory named `report.json` in one node makes a finished `run --report` exit with 1.
- The report's counters restarted after all members died while an evicted node lived. Seen once.
- Commits resumed on full disks under `--keep-last`. Seen once; retention probably freed space.

One run of `blob` in the many-core suite exited with 1, and its message was not kept. 88 runs of that case and 403 of smaller meshes, on 3 nodes of 10 unpinned workers, on 4 overloaded cores, all finished with the
reference's digests. The suite releases its ports before the nodes bind them, so another process on a shared machine can take one. That is a guess.

With one more routing message after the first epoch, `LargeEntryTest.ResumeOfSevenNodesEvictsNone` resumed with 3 of 7 members and needed a second epoch 0.12 s later. No node was evicted and
no step lost. That change was not merged, and the test depends on such timing.

ThreadSanitizer reported that the snapshot of `--audit-fraction` reads a `writes_disjoint` range while a sibling task writes its own bytes of it. That was not run again, for lack of
time for an instrumented build. The code agrees: `encode_task_snapshot` copies each declared range while other tasks of the patch run. A valid task touches none of the sibling's bytes, and both
runs of an audit start from the same snapshot, so no wrong result or false verdict should follow. It is still a data race, and has no test.

Offline `status` was said to show `paused` after SIGTERM to a paused run, but `finished` after `stop`. That did not repeat: on 3 nodes the two agreed in each of 4 pairs of runs. Both gave `finished`
with 2 survivors (with and without an archive, and after the loss of the coordinator), and `paused` with 1, which cannot log the stop. The manual said only that a stopped run is `finished`, and now names the exception.

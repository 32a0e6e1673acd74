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

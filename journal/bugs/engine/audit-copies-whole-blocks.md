# Each audit of a parallel task copies the whole block

**Found by** a model tester, by reading the [change to the audits](audit-coverage.md), which made it worse.

**Symptom.** Each of 3 nodes of 4 workers has one block of 32 MiB, which 512 tasks update in ranges of 64 KiB. The machine was heavily loaded.

| `--audit-fraction` | before the change | after it |
|---|---|---|
| 0 | 60 MiB per node, 5 steps in 4 s | 65 MiB, 2 s |
| 0.05 | 500 MiB, 4 s | 900 MiB, 14 s |
| 1 | 600 MiB, 7 s, with few audits | 2,000 MiB, no step in 45 s |

**Cause.** `encode_task_snapshot` copies each declared block whole, and the audit decodes it on two nodes. A worker starts up to 32 tasks at once, and makes all their copies under the node lock.
`encode_for_tasks` too sends a written block whole, which explains the excess before the change.

**Fix.** The snapshot of an audit has only the declared ranges, and a crash report still has whole blocks. That left 412 MB in the test, because the first task of each batch was
encoded as for a loan. With snapshots for all audits of `--audit-fraction` it took 198 MB, against a bound of 147.

The rest was each running audit's decoded block and its guard's copy of it. A block of 1 MiB or more that is encoded in part is now a mapping of zero pages, and the guard copies no piece of
16 KiB that is all zeros. It still finds and restores a write to such a piece. The test's case now takes 52 MiB, against 36 without audits. With a block of 80 MiB it takes 263 MiB, against 112 and a bound of 500.

A model tester then measured 218 to 259 MiB on loaded cores. There the times of the audits differ so much that the speed meter requests sampled audits, which were still encoded
as loans. From 1 MiB, those are snapshots too, and the case took 55 to 59 MiB.

**Cost.** One `mmap` for each such block, and a page fault instead of a copy for each of its pages. So an audit's time still grows with the block.

**Tests.** `test_memory_bound_holds_with_audits_of_small_ranges`, `SnapshotHasOnlyTheRangesOfItsTask` and `InputGuardTest.AuditFindsAWriteToZerosWithoutCopyingThem`.

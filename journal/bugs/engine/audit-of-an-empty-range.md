# An audit failed a valid task with an empty range

**Found by** a model tester, by reading the [change to the audits](audit-coverage.md). It is a regression of that change.

**Symptom.** A patch divides 5 elements among 8 tasks. With `--audit-fraction 0.05` the run fails within 10 steps, also with one worker: "the range at offset 24 with size 0 exceeds the 0 bytes of
block 0". It finishes without the option, with 64 elements, and with the former build.

**Cause.** `encode_task_snapshot` omits a block of which the task accesses no byte, because a sibling may resize it. `resolve_range` then compares the offset of the empty range with an empty
block. The saved task of a crash report has the same snapshot.

**Fix.** Only an empty range at offset 0 is omitted. Any other is ordered against a task that resizes the block.

**Test.** `test_task_with_an_empty_range_passes_its_audit`.

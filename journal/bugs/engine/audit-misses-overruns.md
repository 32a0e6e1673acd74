# An audit missed an access next to a range of a large block

**Found by** a model tester of the [fix of the audits' memory](audit-copies-whole-blocks.md). With `--audit-fraction 1` and blocks of 2 MiB, a kernel that cleared or read the element after
its range finished in 6 of 6 runs. Before that fix, all 6 failed and named the task.

**Cause.** Both runs of an audit had zeros outside the ranges. They read the same value there, and a write of zeros changed nothing. Before, the check had relied on the heap's garbage.

**Fix.** Each run fills a margin on both sides of each range with its poison, in blocks of any size. The margins take 256 KiB together, and at least 256 bytes each.

**Cost.** An audit writes those margins, and its guard copies them. A read or a write of zeros beyond them is still missed in a block of 1 MiB or more. `reference --check` has whole blocks.

**Test.** `test_audit_finds_an_overrun_of_a_range_in_a_large_block`.

# A `--from` run marked its own new archive as unconfirmed

**Found by** a model tester of the operator's tools. It released no step, and paused when its disks were full.

**Cause.** The origin step counts as archived, and any archived step meant that the run had used an archive before.

**Fix.** Only a step after the origin means that.

**Test.** `test_continued_run_releases_archived_steps`.

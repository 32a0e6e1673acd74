# `prune` deleted the last intact step after a crash

**Found by** a model tester.

**Symptom.** With the newest steps damaged on all disks, `prune` exited with 0 and left no readable step. So it did on an archive whose newest
manifest was that of a pruned step.

**Cause.** It checked the last step of the commit files, which lag after a crash. Retention had dropped that step, and both checks took "not saved"
for "intact". With fewer than all directories it checked nothing.

**Fix.** It reads the newest logged step, from which a resume continues. It does so whenever the directories must hold a copy of each record, or the
log shows an unfinished recovery. A pruned newest step of the archive is an error.

**Tests.** `test_prune_checks_the_newest_logged_step`, `test_prune_refuses_an_archive_that_ends_with_a_pruned_step`.

**Cost.** `prune` on one of 3 directories now reads the newest step, and refuses if that copy is corrupt.

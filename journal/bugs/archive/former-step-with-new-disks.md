# A corrupt `run.identity` failed every finish after a resume from the archive

**Found by** a model tester of [the first fix](../identity/corrupt-replacement-identity.md). With empty data directories, the job called the steps of a former archive lost.

**Cause.** That fix restores the former archive's last step from the log. A resume from the archive builds its log from a manifest, which lacked the step.

**Fix.** Manifests carry it in their `storage/archive` variable.

**Test.** `test_corrupt_identity_keeps_the_former_archive_step` with new disks.

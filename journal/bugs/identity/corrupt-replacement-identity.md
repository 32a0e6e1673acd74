# A corrupt `run.identity` in a replacement archive made every finish exit with 1

**Found by** a model tester of recent fixes: "no intact copy of the kept steps", which a former `--archive` held.

**Cause.** The root replaced the logged `former_archive_step` with 0 if the file did not decode.

**Fix.** Only an intact file replaces the logged value, and the rewritten file gets that value. The first change alone
failed, because the next validation read the rewritten file.

**Test.** `test_corrupt_identity_keeps_the_former_archive_step` fails without the fix.

# Deleting the source of `--from` when the manual allowed it lost the inherited history

**Found by** a model tester of the operator's tools. Five nodes continued a source of 65,576 steps, which was deleted as soon as
`watch --from N+1` printed a step. The commits from step 28,673 to N were lost, and `watch`, `series` and `verify` exited with 1.

**Cause.** One node imports the source's commits in the background, and the others copy them from it. New steps were
acknowledged meanwhile.

**Fix.** The coordinator drops the first commit after the origin until every voter has synced the inherited commits that the log
does not hold. The voters already report that step, and the proposer already retransmits on each tick. No format changes.
A resume from an archive does not wait, as the archive stays.

**Cost.** The first commit waits for the import, and up to about two ticks more. A source with a damaged history could be
continued before, and must not block the run. So the wait ends after 30 s without progress, and `status` then names the missing
commits. A source that is only unreachable for that long must be kept until the warning ends.

**Tests.** `OriginImport.*`. The first two fail without the wait. The third covers the damaged source.

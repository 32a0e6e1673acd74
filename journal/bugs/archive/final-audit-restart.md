# Each new epoch restarted the final audit of the archive

**Found by** a model tester, as a lead. Reproduced in the simulator: with 200 kept steps and an epoch after every 100 audited ones,
6 epochs read the same 112 manifests, and the audit did not end.

**Cause.** `Archiver::on_view` discarded the audit's position with the rest of the epoch's progress.

**Fix.** A node that remains the root continues an audit that has found no defect. A new root starts again.

`--wall-time` [ends the audit](final-audit-time-limit.md). A stop before the final step has no such audit.

**Test.** `Archive.FinalAuditContinuesInTheNextEpoch` fails without the fix.

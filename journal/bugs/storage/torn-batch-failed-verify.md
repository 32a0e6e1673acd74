# `verify` failed on a torn batch in a reused file

**Found by** a model tester of storage. After SIGKILL and a resume, `verify` reported a corrupt copy that no resume
repaired.

**Cause.** The kill cut an uncommitted batch, in a file long enough for its header to be valid. No other disk had the
batch, so repair never overwrote it.

**Fix.** If the step has 3 intact copies without it, `verify` ignores a batch that no disk has intact. Truncating it
at start-up was rejected, because a read error would then delete data.

**Test.** `DiskFault.TornBatchThatWasNeverCommittedIsNoCorruptCopy`.

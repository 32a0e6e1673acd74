# A corrupt `run.identity` confirmed an empty mount point

**Found by** a model tester that read the code. In simulation, a kept step was released to the mount point, and the real archive never got it.

**Cause.** The rewritten file lacked `is_replacement`. The directory then passed for a restored archive: it had the newest released step,
so the root deleted `unconfirmed.txt`.

**Fix.** In a directory with `unconfirmed.txt`, the rewritten file has `is_replacement`, so only an operator confirms it.

**Test.** `MountPointWithACorruptIdentityStaysUnconfirmed` fails without the fix.

# A reduction dropped contributions in loops

**Found by.** A model tester of the mesh library.

**Symptom.** A timestep limit at the end of a loop body was ignored.

**Cause.** Groups of contributors were static, although they depend on the branches taken. Lagged reductions also
skipped contributors with a higher index.

**Fix.** The history block has a flag per contributor, which an await clears. A rejected attempt reopens what was open
before its retry, as `StoresTheAcceptedAttemptOfARetry` requires.

**Cost and limits.** A contribution from before a loop no longer counts after an await in that loop.

**Test.** `Reductions.CombinesTheEndOfALoopBodyWithTheNextIteration` and the two after it. Seen to fail when linked with
the library of 48feb99.

**A later check.** A model tester of the core saw that an `awaits` at the start of a retry's body gives the rejected attempt's
result in the next attempt. That is the documented "latest result of this step", also at 48feb99, and a body may await the
rejected error estimate on purpose. The manual now says so.

The same tester got 404 instead of 4 from `add_retry { contribute 1; await; contribute 100 }`: restoring an attempt only
reopened contributions, and left open those of the rejected attempt. It now restores the flags exactly.
`Reductions.DropsTheUnawaitedContributionOfARejectedAttempt` fails without that. No release had the bug.

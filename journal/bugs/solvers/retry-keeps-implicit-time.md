# A retry kept the time of a rejected implicit step

**Found by** a model tester of documented limits. The state was 0.5 at a time of 1.5.

**Cause.** `add_retry` restored no scalar, although the library itself had advanced this one.

**Fix.** It restores the `time` of each implicit step inside a retry, after the condition. So a condition that sets the
time back, as the manual used to ask, gives the same result.

**Cost.** One block of at most 256 bytes per patch in such a program.

**Test.** `RestoresTheTimeOfAStepThatARetryRejects`.

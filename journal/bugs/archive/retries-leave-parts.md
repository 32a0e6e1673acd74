# Each failed attempt to archive a step left a part file

**Found by** a model tester of batch jobs. Reproduced: after a stop without a quorum and 15 s of failing renames, one step had 24 parts.

**Cause.** Each attempt of the offline archiver names a new part. It removed the part after a failed write, but not after a failure of
the read back, the manifest or the contribution.

**Fix.** It removes the part after any failure, unless the step's manifest or the part's contribution exists. A rename may have taken
effect despite an error.

**Left.** A part stays if its removal fails too, or if the step has a manifest. From the code: a retry also repeats a contribution that
had succeeded, while its step is unpublished. These cost only space.

**Test.** `test_failed_attempts_leave_no_parts` fails without the fix.

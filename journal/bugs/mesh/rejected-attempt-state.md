# A retry kept state of the rejected attempt

**Symptoms.** A temporary field that was written before `add_retry` and updated in its body held the sum of both attempts. The refinement
criterion saw the result of a solve that the retry then rejected, and 4 patches became 16.

**Causes.** The backup covered only persistent fields. Only a compute kernel started the regrid agreement, so any solve or
`kCommunication` kernel before it changed the criterion's input.

**Fix of the backup.** It also covers each temporary field that the body writes and that is live at its start. That includes the result of a
solve, which is its initial guess, and a field that a loop of the accepted attempt skips. These blocks are reserved after all others:
reserved with the operation, they would move the gather trees' block ids, and so change the digests of runs without any rejection.

**Fix of the criterion.**

| option | result |
|---|---|
| Discard the plan at a rejection. | The criterion would still see the solve of the accepted attempt, and the agreement's tags would need the attempt. |
| A stage of its own at the start of the step. | Its rounds of messages would be on the critical path of every regrid step. |
| **Overlap it with the first stage that computes or writes a field.** | Chosen. The core orders a solve's writes after the criterion's reads. |

The interpreter does this for any operation, so a new kind cannot forget it. A flux correction is exempt, because only some patches have its
tasks. The examples' digests did not change: the blob solves first, but its criterion does not read the potential.

**Tests.** `RejectedAttempt.*`.

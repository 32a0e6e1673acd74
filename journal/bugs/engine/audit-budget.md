# Audits of long tasks exceeded their budget

**Found by** a model tester of execution. With tasks of 1 s, step 1 took 31 to 41% more CPU time, and `simulate --check` reported a stall.

**Cause.** An audit was charged the task's estimate from the time when it was queued, which is 1 ms if its kernel had not run yet.

**Fix.** A kernel that has not run on the node is not sampled, and an audit is charged at least the kernel's measured mean.

**Test.** `AuditSamplerTest.AuditsOfLongTasksStayWithinTheirBudget`.

**Leads.** `--audit-fraction` ignored the 32 MiB that a node may have on a partner. That is confirmed from the code only; beyond the limit both copies
now run on the owner. The 18 s of seed 912052 were a fault of the simulator, which [loans.md](../../loans.md) describes.

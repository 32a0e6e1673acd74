# A monitor's orphaned `sleep` kept the job in COMPLETING

**Found by** a model tester, when a new test of the job script timed out. The backup monitors of [an earlier fix](job-ends-between-two-steps.md) had caused it.

**Symptom.** In 3 of 17 requeues on Slurm 22.05 with `proctrack/linuxproc`, the job stayed in COMPLETING for 73 s, and a `sleep 1000` remained on a host.

**Cause.** Slurm signals the processes of a step one by one. If the `sleep` of a monitor died first, the monitor started the next one, and then got its own SIGTERM or SIGKILL. The orphan held the step's output
open, and that process tracker cannot find an orphan.

**Fix.** A monitor closes its output at its start, which the script discarded anyway. A backup monitor sleeps for 10 s at a time, so that an orphan ends soon.

**Wrong guess.** The first fix only killed the background jobs at SIGTERM. 2 of 14 requeues still took 63 s: the script ends former monitors with SIGKILL.

**Test.** `test_monitor_leaves_no_child_that_holds_its_output` failed without the fix.

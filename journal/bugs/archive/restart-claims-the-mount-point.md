# The restart for a recomputation claimed an empty mount point

**Found by** seed 34 of `fault_campaign --lost-records` in CI.

**Symptom.** The archive was unmounted while the nodes restarted for a recomputation. They took the empty mount point for a new, unconfirmed archive, wrote
the final step there, and finished with a warning.

**Cause.** Nodes never write to a directory whose `run.identity` has vanished, but only each process remembered that it had seen the file.

**Fix.** The log records that this invocation has seen it. Only a new invocation, or another `--archive`, claims an empty directory. My first version told
invocations apart by their resume point, and changed nothing: the restart records a new one.

**Tests.** `ArchiveFault.RestartWithinAnInvocationWritesNothingToAnEmptyMountPoint`.

**Cost.** One log entry per invocation.

# A Slurm job that ended paused was not requeued

**Found by** two model testers, of the operator's tools and of the fix of cluster-13. With a dead host or a frozen task and no
quorum, the other nodes archived the last step from their disks and exited, but the job ran into its time limit.

**Cause.** Only a node whose cluster had completed the archive wrote `ended`. Also, only the first task of the first seven hosts
reported that file, so freezing one task of a single host was enough.

**Fix.** From its stop on, each node keeps a shared heartbeat file changing. A node without a quorum contributes to the archive,
waits until that file has been unchanged for 20 s, and then writes the archive's last step to `ended`. SIGTERM and SIGINT to a paused
node do not count, since they may reach that node alone. Any task may report the end, and `mkdir` admits seven of them.
The cost is 20 s at the end of a paused job.

**Rejected.** Waiting until the archive has the node's last step. An isolated node's step is there already, so the script would
cancel a majority that is still archiving. A step that has lost all copies of a record never arrives.

**Later changes.** [Any stop counts](stop-of-an-isolated-node.md), and the job also ends [if all nodes die](all-nodes-dead.md).

**Tests.** `test_paused_job_is_requeued` and `test_job_with_a_frozen_task_is_requeued[0]` fail without the fix.
`test_paused_node_reports_the_end_only_after_the_last_heartbeat` checks the wait. They ran with Slurm 22.05 only.

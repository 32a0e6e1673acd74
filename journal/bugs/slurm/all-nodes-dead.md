# A Slurm job with a failed host was not requeued after its other nodes had died

**Found by** a model tester of the job script, as a lead. Reproduced with 3 hosts: one loses power, and SIGKILL ends the other 2 nodes.

**Cause.** `srun` waits for the task of the failed host, and a killed node writes no `ended`.

**Fix.** The epilog, which also follows a killed task, records each host whose tasks have all exited. Every 30 s the script compares those
with the job's host list, from which Slurm removes a failed host. It then ends the job as after `ended`.
If the script's own host has failed, the [monitor step](live-nodes-without-heartbeat.md) does the same. The last epilog can't,
as Slurm may mark the host as down minutes later.

**Failed.** The first version took a host's tasks from `SLURM_GTIDS`. An epilog inherits that variable from the batch script, so it is
always 0, and the test passed only if task 0 died first: 4 of 5 runs. The epilog now counts against `SLURM_STEP_TASKS_PER_NODE`, and
the test checks the recorded hosts after each kill.

**Rejected.** Ending the job when all heartbeats cease. An outage of the shared file system would then end a healthy run.

**Tests.** `test_job_with_a_failed_host_is_requeued_after_all_nodes_die` and
`test_job_without_its_script_is_requeued_after_all_nodes_die` fail without the fixes. They ran with Slurm 22.05 only.

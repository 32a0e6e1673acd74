# A Slurm job with a failed host was not requeued after its other nodes had died

**Found by** a model tester of the job script, as a lead. Reproduced with 3 hosts: one loses power, and SIGKILL ends the other 2 nodes.

**Cause.** `srun` waits for the task of the failed host, and a killed node writes no `ended`.

**Fix.** The epilog, which also follows a killed task, records each host whose tasks have all exited. Every 30 s the script compares those
with the job's host list, from which Slurm removes a failed host. It then ends the job as after `ended`.
This needs the script: if its own host has failed and all nodes die, the job still runs into its time limit.

**Failed.** The first version took a host's tasks from `SLURM_GTIDS`. An epilog inherits that variable from the batch script, so it is
always 0, and the test passed only if task 0 died first: 4 of 5 runs. The epilog now counts against `SLURM_STEP_TASKS_PER_NODE`, and
the test checks the recorded hosts after each kill.

**Rejected.** Ending the job when all heartbeats cease. An outage of the shared file system would then end a healthy run.

**Test.** `test_job_with_a_failed_host_is_requeued_after_all_nodes_die` fails without the fix. It ran with Slurm 22.05 only.

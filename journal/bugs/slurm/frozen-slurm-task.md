# A frozen task, or the loss of the script's host, ended a Slurm campaign

**Found by** model testers of the operator's tools. After SIGSTOP to 1 of 5 tasks, the other 4 archived their step and exited,
but the job ran into its time limit. So did a job whose first host had failed. Neither was requeued.

**Cause.** Only the script requeued, and only after `srun` had returned. `srun` waits for every task, and under `--no-kill`
Slurm 22.05 keeps a job whose script is gone.

**Fix.** A node writes the file `ended` once the archive needs no more nodes. The task epilog of the first seven hosts reports
that through the campaign directory. The script then cancels the remaining tasks after 30 s. If it does not acknowledge
within 3 s, the epilog requeues the job itself.

**Failed.** The first epilog also requeued a job that its owner had cancelled, as that ends the script too. The teardown of
the other Slurm tests showed it. The epilog now acts only on a running job.

**Rejected.**
- `srun --wait=N` counts from the first exit, which may be a node that died hours before the end.
- A wrapper around the node would get the signals that are meant for it.
- An epilog that calls `status`: Slurm kills it after 5 s, and `status` reads a whole directory.
- A successor job with a dependency: the script does not know the options of `sbatch`.

**Tests.** `test_job_with_a_frozen_task_is_requeued` and `test_job_is_requeued_without_the_host_of_its_script` in
`tests/check_slurm.py` fail without the fix. They ran with Slurm 22.05 only.

# The job script took all output of `srun` for disk reports

**Found by** a model tester, by reading the script, and reproduced on Slurm 22.05 with four hosts.

**Symptom.** With `SLURM_LABELIO=1` in the user's environment, the script did not restart the nodes after `srun` had ended: it waited for hosts that had all answered. With a task prolog that prints a
line containing ` finished `, it stopped the run instead of continuing it. By the code, any such line also counts as a host with unarchived steps, so that directories in RAM are never deleted.

**Cause.** `query_disks` passed on every line of the probe step, with any prefix.

**Fix.** It keeps only the text that has the form of a report. A host without such a line counts as silent, as before.

**Test.** `test_other_output_of_srun_is_no_disk_report` failed without the fix, in both cases.

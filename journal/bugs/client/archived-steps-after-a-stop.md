# After a stop, a remote consumer could not read its archived steps

**Found by** a model tester of the clients. A Python consumer with addresses analyzed one step for over 10 s while the job was stopped.
The nodes exited, and `read_patches` failed with "cannot reach the cluster", although the archive had the step under the same path.

**Cause.** A client [uses the archive only at the run's final step](former-job-looks-finished.md), since a stopped run may have been resumed.
That rule also covered the records of one step and the run identity, which a resume cannot change.

**Fix.** If no node answers, `read_step` and `get_run_identity` use the archive that the nodes have named, whatever end it shows. The status,
the series and the list of steps still do not.

**Test.** `test_python_consumer_reads_its_steps_from_the_archive_after_a_stop`.

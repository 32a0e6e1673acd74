# `list-steps` lists the archive of another run of the same input

**Found by** a model tester.

**Symptom.** A run had kept the steps 5, 10 and 12. Its archive was moved, and a new run of the same input used the path. `list-steps --data-dir` of the first
run exited with 0, and listed 4, 8, 12 and 14, although that run had ended at step 12. With another seed in the second run's input, the list was right.

**Cause.** `list_steps_in_run_archive` opens the stored path with the run's identity, which two runs of one input share.

**Fix.** The steps of an archive of another campaign are not listed. The list then comes from the log, as for an archive that this machine lacks. `export` still reads such an
archive, because it compares the digest with the run's commit.

**Test.** `test_list_steps_omits_the_steps_of_another_run`.

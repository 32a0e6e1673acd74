# A job was refused because an output had appeared before the first archived step

**Found by** a model tester, as a lead from the code. A job claimed its archive, wrote a file that a parameter names, and was
killed. The next job, on empty disks, failed: the archive "belongs to another run".

**Cause.** Without an archived step the job founds the run again, and took every named file that existed by then for an input.

**Fix.** A founding records only the files that `run.identity` lists, if that file has the same identity. Their contents are still
compared. An input that was missing at the first start is thus not recorded, as after a resume from the first job's disks. A founding
node that cannot read the archive still records all files.

**Test.** `test_output_that_appears_before_the_first_archived_step_is_no_input`.

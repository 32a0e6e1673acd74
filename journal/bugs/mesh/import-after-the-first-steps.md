# The imported file was read when it should not be, and unchecked when it was

**Found by** a model tester.

**`export --step 0`** gave the values of whichever file had the path, because it did not compare the fingerprint that the run had logged. Now it does, which takes one pass over
a file of up to 256 MiB.

**Every resume** opened and hashed the file, and held HDF5's lock until its end, so the other code could not append to it. A node prefetched the file for step 0, whatever
step it resumed from. It now takes the last step of its directory, its archive or `--from`. No node holds a lock. A node that joins with an empty directory and no archive cannot
know the step, and still reads the file if it exists.

**Tests.** `test_export_of_step_0_names_a_changed_file`, `test_resume_does_not_open_the_file` and `test_running_nodes_neither_lock_the_file_nor_keep_it_in_the_library`.

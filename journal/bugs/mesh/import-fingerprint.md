# Nodes imported different data without noticing

**Symptom.** Two NetCDF files of 2 MiB differed in one value. Nodes with either committed steps from a mixture of both. So did a resume during the setup steps
after one value of a plotfile had changed.

**Cause.** The fingerprint had 16 samples of 16 KiB, or only the headers of a plotfile. A read of a plotfile compared the time of `Header`, not that of the data file.

| option | verdict |
|---|---|
| Every node hashes every byte | Exact. But 1,024 nodes would read 45 TB for a state of 45 GB, and again at each start while the file exists. |
| Each node hashes what it reads | Two nodes rarely read the same patch, so nothing can be compared. |
| The founder hashes everything, and so does a node that sees another inode or time | Exact and cheap, but the founder is known only on the event loop, where it cannot read for minutes. It needs a phase before the founding. Not built. |
| Every byte up to 256 MiB. Above that the samples, and the size and modification time of each file | The first fix. It allowed copies of a large file, but accepted those that differed outside the samples and had equal times. |
| **Chosen:** the same with the inode and the change time | No program can set those, so a doubt ends in a refusal. It refuses every copy of a large file, and the same file after a `chmod`. The third option would lift that. |

No parallel file system was at hand. One that shows other inode numbers on each host would have every large import refused.

**Values in other files.** The fingerprint did not cover the targets of an HDF5 file's external links, external storage and virtual datasets, at any size.

| option | verdict |
|---|---|
| Hash the imported values too | Every node would read all of them. With samples, nothing would cover the rest, since the targets' times are unknown. A later change of a target would pass too. |
| Add the targets to the fingerprint | It would have to repeat HDF5's search rules: prefixes from the environment, the working directory, name patterns and nested references. |
| **Chosen:** refuse such a variable | Exact at any size. The user must copy the values into one file. The NetCDF library hides the storage, so `hdf5_storage.cpp` asks the HDF5 library that it has loaded. |

**Tests.** `test_nodes_whose_files_differ_in_one_value_commit_nothing`, `test_large_copies_with_equal_times_and_different_values_commit_nothing`, the two `test_resume_refuses_` tests and
`test_hdf5_values_in_another_file_are_refused`.

# Importing another code's data

**Problem.** A run that started from another code's data loaded the whole array on every node, and needed that file for every resume.

| option | verdict |
|---|---|
| A subcommand converts the file into an archive, for `--from`. | All later reads are verified, but one host reads and writes everything once. |
| The file is an `OriginSource`, as the source of `--from` is. | Designed first, and dropped. An origin needs the digest of all records before the run is founded, and each node would have to balance the whole tree. |
| **The initializer reads its patch from the file, and the setup steps refine where the file has finer boxes.** | Chosen. It was first rejected because step 0 has only root patches, but `refine_initial_state` already builds a balanced tree level by level. It is in the mesh library, on the core API. |

**A changed file.** A patch that is initialized again after a failure must see the same data, but the run identity cannot depend on a file that may be deleted. So
`Application::check_initial_data` returns a fingerprint only while the file is needed. The founder logs it, and each node compares it in every epoch that starts before the
last setup step. Within a process, each read also compares the modification time. The first fingerprint had only samples, and [missed differences](bugs/mesh/import-fingerprint.md).

**Cells beyond the boxes** repeat the coarse value. The library's prolongation needs the neighbors' ghost cells, which setup steps do not exchange, and limiting each component
alone could leave an inadmissible state.

**One library.** At first the NetCDF library read all arrays, since it reads HDF5 files too. That [failed for ordinary HDF5 files](reading-hdf5-directly.md).

**Tried with** plotfiles that AMReX 27.01 wrote on 1 to 3 ranks (doubles, big-endian floats, no FAB headers, 3D with a ratio of 4, boxes of 6 cells on patches of 8), and an output
file of BOUT++'s blob2d. They are in `tests/import_samples`.

## Speed

`reference --steps 1 --threads 4` on 3 variables of 256^3 doubles (400 MB) from cached files, in seconds. Single runs on a loaded machine.

| file | patches of 32^3 | of 8^3, one read per patch | of 8^3, read in groups of 32^3 cells |
|---|---|---|---|
| none: an initializer | 0.3 | 1.1 | |
| plotfile | 0.5 | 1.6 | |
| NetCDF-4, contiguous | 1.8 | 16.8 | 3.2 |
| NetCDF classic | 2.4 | 8.1 | 3.5 |
| NetCDF-4, deflated chunks of 128^3 | 8.0 | 13.8 | 7.2 |

The library is not thread-safe, so one thread of a node reads at a time. It mostly copies whole rows and planes of the file for each call, which the groups amortize.

# Ordinary HDF5 files were misread, refused, or crashed the import

**Found by** a model tester of the connectors.

| file | what happened | now |
|---|---|---|
| Dimension labels `x`, `y` | Transposed. | Labels, scale names and openPMD's `axisLabels` give the axes. Contradictory names are refused. |
| Scales shorter or longer than the dataset | Shifted by the ghost cells, or refused. | The dataset's own extent counts. |
| A scale only for `time` | "Invalid dimension ID". | Imported. |
| 33,000 groups, or a link cycle | SIGSEGV, or endless allocation. | Imported. |
| MATLAB's `#refs#`, a 2D attribute or a dangling link elsewhere in the file | "bad optional access", or called truncated. | Imported. |
| Long doubles, and strings | Heap corruption, later a failed step. | Converted, and refused before the run. |
| A file that a writer has open | Called truncated. | Refused by its lock. |
| One compressed chunk of 86 MiB | Decompressed 343 times. | Once per node. |

**Cause.** The NetCDF library loads the whole file into its own data model. **Fix.** [HDF5 reads the named datasets](../../reading-hdf5-directly.md).

**A fault of the first fix**, found by another tester: a label replaced the generated name, so `phony_dim_0=0` no longer selected a record of a dimension labeled `t`, and the last one
was imported silently. The generated name is now an alias. openPMD's labels are also found through a soft link, and a scale of two dimensions no longer contradicts their labels.

**Cost.** A node holds the chunks of one read, or up to 128 MiB, for each variable while it imports. A dataset without scales no longer takes its axes or its default
record from unattached scales of the same length, which the library had guessed.

**Tests.** `tests/test_import_formats.py`.

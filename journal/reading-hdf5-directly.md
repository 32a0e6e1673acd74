# Reading arrays without the NetCDF library

**Problem.** The import read NetCDF and HDF5 files through the NetCDF library. A model tester found over a dozen faults with ordinary files that had this one cause:
the library maps a whole HDF5 file to its own data model when it opens it, and what does not fit is dropped, misread or fatal. For a classic file it does not tell
where a variable ends, and reads missing bytes as zeros.

| option | verdict |
|---|---|
| Keep the library, and check with HDF5 first what it would get wrong | Needs most of an HDF5 reader anyway, and can only refuse. A link cycle or 33,000 groups would still rule out a valid file. |
| Link HDF5 | Every program would load it, the SDK and bundles would need it, and a site's `libnetcdf.so` could bring a second HDF5 into the process. |
| Open `libhdf5.so` by name | Debian calls it `libhdf5_serial.so`, so it needs a search. |
| **Chosen:** look up HDF5's functions through the handle of `libnetcdf.so` | No new dependency. Only functions whose signature is the same from 1.10 on are used, apart from `H5Lvisit`, which 1.12 renamed. |
| Classic files: parse only the offsets, and keep the library for the values | The offsets come last in each variable's entry, so that is the whole header parser plus the library's calls. |
| **Chosen:** read classic files by their specification | 260 lines, and they need no library. |

Both readers give the same description of a variable, and one decoder applies the attributes.

**What the library did silently, and had to be rebuilt.**

- NetCDF-4 stores a dimension without a variable as a placeholder dataset, renames a variable that has a dimension's name, and lists the further dimensions of a
  coordinate variable by id.
- A variable may be shorter than its unlimited dimension. The library filled it up, so its last record was refused as missing data. With HDF5's own extents, the index -1
  would have paired an earlier record with the last `time`. The variables must now agree on the selected index of a shared dimension.
- Unnamed dimensions were `phony_dim_N`, numbered over the whole file and shared by length. Numbering them by position was the first plan. It would have changed what an existing
  selection means, and could not select a record of `density[t][y][x]` beside a static `metric[y][x]`. So the library's numbering is reproduced, but only when a selection or an
  error needs it, because it visits every dataset. It agreed with the library on 60 random files.

**Chunk cache.** The cache of a dataset holds the chunks of one read, and 16 times that up to 128 MiB. The first stage that starts a second after the last read frees it.
Freeing it at the first stage was rejected: other patches may still be read then, and would decompress again.

**Locks.** `nc_create` has no parameter for HDF5's locking, and `H5Pset_file_locking` needs 1.10.7. So `run_main` sets `HDF5_USE_FILE_LOCKING`, before any thread exists.
The import tests the writer's `flock` itself, once, since an open file may lack data that is still in the writer's cache. It holds no lock.

**Checked with** 69 public files from the test data of netcdf-c, netcdf4-python and mat7.3. 81 arrays equal what netCDF4 or h5py reads, and 6 with missing data are refused.
The other refusals were 9 arrays of characters or references, 13 decreasing coordinates, and one deliberately damaged file. `tests/test_import_formats.py` also passes with
conda-forge's HDF5 2.2.0 in place of Debian's 1.10.8.

## Speed

CPU seconds of `reference --steps 1` for one variable of 192^3 doubles, the range of 3 alternating runs on a loaded machine.

| file | patches of 32^3, before | now | of 8^3, before | now |
|---|---|---|---|---|
| classic | 0.45 to 0.49 | 0.44 to 0.49 | 0.97 to 1.04 | 0.93 to 1.06 |
| NetCDF-4, contiguous | 0.35 to 0.45 | 0.32 to 0.46 | 0.66 to 0.85 | 0.88 to 0.90 |
| chunks of 8^3 | 0.45 to 0.47 | 0.45 to 0.51 | 0.89 to 1.11 | 0.71 to 1.00 |
| chunks of 96^3 | 0.38 to 0.41 | 0.37 to 0.42 | 0.77 to 0.86 | 0.68 to 0.94 |
| deflated chunks of 96^3 | 1.64 to 1.80 | 0.65 to 0.73 | 1.69 to 1.87 | 0.99 to 1.18 |
| deflated planes | 3.86 to 3.88 | 0.65 to 0.69 | 4.22 to 4.27 | 1.15 to 1.20 |

At first only compressed chunks got the larger cache. HDF5 then read uncompressed chunks of 96^3 row by row, which took 0.5 s instead of 0.35.

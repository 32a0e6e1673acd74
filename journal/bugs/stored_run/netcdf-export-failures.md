# A NetCDF export was empty, crashed, or needed file locks

**Found by** model testers.

| trigger | what happened | cause | fix |
|---|---|---|---|
| A backslash in `--output` | Exit code 0 and an empty file. | The library turned it into a slash, and wrote another file. | It gets `/proc/self/fd/N` of the partial file, so it sees no part of the user's path. |
| A full disk | "HDF error", then SIGSEGV. | HDF5 1.10 keeps the identifier of a file that it failed to close, and closes it again at exit. | The message has `errno`. After a failure, the process flushes its streams and exits before the handlers. |
| `flock` fails with `ENOLCK` | "Permission denied". | HDF5 locks each file. | [Locking is off](../../reading-hdf5-directly.md) by default. |

`H5dont_atexit` was rejected, because it has no effect once the application has used HDF5. Reserving the space first would not cover quotas, I/O errors or file systems without `fallocate`.

**Cost.** After a failed NetCDF export, the application's exit handlers and static destructors do not run. Its own HDF5 files are opened without locks too.

**Tests.** The last three of `tests/test_netcdf.py`.

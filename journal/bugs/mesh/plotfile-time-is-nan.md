# A plotfile's time of NaN was imported

**Found by** a model tester of the clients. With `nan` as the time in its `Header`, the run started, and failed only in its first step with kernels.

**Cause.** Only the NetCDF reader checked its scalars.

**Fix.** The check moved to `match_scalars`, which serves all formats.

**Test.** `test_plotfile_whose_time_is_nan_is_refused`.

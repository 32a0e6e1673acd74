# A truncated classic NetCDF file was imported as zeros

**Found by** a model tester. The file had 10,000 free bytes after its header, and lacked its last 1,024.

**Cause.** The least size was the sum of the header and the values, but each variable is at the offset that the header gives. The library reads missing bytes as zeros.

**Fix.** Nudge [parses the header itself](../../reading-hdf5-directly.md), and checks the end of every variable. It costs nothing.

**Tests.** `test_truncated_classic_file_with_free_header_space_is_refused`. `test_random_netcdf_variable_equals_what_the_library_reads` and
`test_damaged_classic_header_never_crashes` cover the new reader.

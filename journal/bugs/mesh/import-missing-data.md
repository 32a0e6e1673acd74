# Missing data and mirrored arrays were imported without an error

**Found by** a model tester of the import.

| file | was imported as | now |
|---|---|---|
| An unwritten part of an integer variable, or of an HDF5 dataset with a fill value | -2147483647, or -999 | Refused. The library is asked for the fill value. |
| `missing_value`, or a value outside `valid_range` | The value | Refused. |
| Bytes with `_Unsigned` | Negative from 128 on | Converted. |
| A coordinate variable that decreases | The mirror image | Refused. |

**Cause.** The reader knew only `_FillValue` and the default of floats.

**Not refused.** Bytes have no default fill value, as in netCDF4-python. An HDF5 fill value of 0 is ordinary data. The range of a packed variable counts only if it has the
variable's type, because some writers give it in unpacked units. Reversing a decreasing dimension was rejected: on a mapped mesh the program may expect that order.

**Tests.** `test_missing_data_of_each_convention_is_refused` and the three after it.

**Two related errors.** An HDF5 dataset of long doubles corrupted the heap inside the library, and is now refused. `export --recompute` blamed a changed file on nondeterminism, and now compares its fingerprint.

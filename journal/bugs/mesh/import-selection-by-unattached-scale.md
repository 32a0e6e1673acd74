# A selection by an unattached scale misses a labeled dimension

**Found by** a model tester, who compared imports before and after they began to read HDF5's labels. `density[3, 16, 16]` had the labels t, y and x, beside a
scale `time[3]` that was not attached. With the selection `time=0`, the import exited with 0 and gave the last record of `density` with the first time.
Before, the NetCDF library named that dimension `time`, and both were of the first record.

**Cause.** In `match_selections` a label overrules the name of an unattached scale. The name is accepted because the scale has it, and the label t selects
the index -1 by default.

**Fix.** A selection of `t` or `time` applies to a dimension with either label. If the library names such a dimension after another selected scale, the
import is refused, since only the lengths connect the two.

**Tests.** `test_import_dimension_aliases.py`.

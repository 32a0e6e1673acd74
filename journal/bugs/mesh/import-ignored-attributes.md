# The import ignored attributes that it could not read

**Found by** a model tester, with a `scale_factor` of type long double: the packed values were committed. Reading the code gave the rest.

**Cause.** Each failure to read an attribute counted as its absence. So a `missing_value` given as text was ignored, as were a `valid_range` of the wrong length, the range of
a packed variable with another type, `_Unsigned = "false"`, and the spellings of other conventions, such as `FillValue`.

**Fix.** `ValueDecoder` gets all attributes of the variable before the run starts, and applies or refuses each that it knows by any spelling. A packed variable's range of
floats is in stored units for some writers and in unpacked units for others, so a value is refused if it is outside in both. Names as general as `offset` or `scale` are still
ignored: they often describe the grid, and a refusal would stop valid files.

A second tester showed that an integer range must count as stored units, and that a `fill_value` of 0, which is Zarr's default, is ordinary data.

**Cost.** A file with a `ScaleFactor` other than 1 is refused.

**Tests.** `test_attribute_that_changes_the_values_is_never_ignored`, `test_packed_values_are_decoded` and `test_every_hdf5_number_type_is_converted`.

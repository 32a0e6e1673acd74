# An integer `valid_range` of another width lets invalid values pass

**Found by** a model tester. A dataset of 16-bit integers had `scale_factor = 0.1` and `valid_range = [0, 30000]`, which h5py stores as 64-bit integers. The
stored value 32000 was imported as 3200. With a range of 16-bit integers it is refused.

**Cause.** `ValueDecoder` accepts a value in either units if the range has another type than the variable, also if both are integers and the factor is not.

**Open.** **Test.** `test_integer_range_of_a_packed_variable_is_in_stored_units`.

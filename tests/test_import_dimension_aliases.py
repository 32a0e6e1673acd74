"""A selection that names a labeled HDF5 dimension by a scale that is not attached to it."""

import h5py
import numpy as np
import pytest

from test_import_formats import DENSITY, import_arrays, set_labels

OTHER_LABEL = pytest.mark.xfail(reason="the label t selects the last record, whatever time selects", strict=False)


@pytest.mark.parametrize("label", ["time", pytest.param("t", marks=OTHER_LABEL)])
def test_field_and_time_are_of_the_same_record(tmp_path, label):
    path = tmp_path / "input.h5"
    with h5py.File(path, "w") as file:
        set_labels(file.create_dataset("density", data=[DENSITY.T, 2 * DENSITY.T, 3 * DENSITY.T]), [label, "y", "x"])
        file.create_dataset("time", data=[10.0, 20.0, 30.0]).make_scale()
    density, time = import_arrays(path, import__selection="time=0")
    assert time == 10
    np.testing.assert_array_equal(density, DENSITY)

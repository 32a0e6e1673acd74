"""A selection that names a labeled HDF5 dimension by a scale that is not attached to it."""

import h5py
import numpy as np
import pytest

from cluster_harness import run_program
from test_import import DENSITY_ONLY, PROGRAM, format_overrides
from test_import_formats import DENSITY, import_arrays, set_labels


@pytest.mark.parametrize("label", ["time", "t"])
def test_field_and_time_are_of_the_same_record(tmp_path, label):
    path = tmp_path / "input.h5"
    with h5py.File(path, "w") as file:
        set_labels(file.create_dataset("density", data=[DENSITY.T, 2 * DENSITY.T, 3 * DENSITY.T]), [label, "y", "x"])
        file.create_dataset("time", data=[10.0, 20.0, 30.0]).make_scale()
    density, time = import_arrays(path, import__selection="time=0")
    assert time == 10
    np.testing.assert_array_equal(density, DENSITY)


def test_selected_scale_of_the_length_of_a_labeled_time_is_refused(tmp_path):
    path = tmp_path / "input.h5"
    with h5py.File(path, "w") as file:
        set_labels(file.create_dataset("density", data=[DENSITY.T, 2 * DENSITY.T, 3 * DENSITY.T]), ["t", "y", "x"])
        file.create_dataset("record", data=[10.0, 20.0, 30.0]).make_scale()
        file.create_dataset("time", data=[10.0, 20.0, 30.0]).dims[0].attach_scale(file["record"])
    overrides = format_overrides({"import.path": path, "import.selection": "record=0", **DENSITY_ONLY})
    assert "by its label too" in run_program(PROGRAM, "reference", *overrides, expected_code=1).stderr
    density, time = import_arrays(path, import__selection="record=0,t=0")
    assert time == 10
    np.testing.assert_array_equal(density, DENSITY)

"""HDF5 files whose dimensions have several names, or get their names and ranges from elsewhere."""

import h5py
import numpy as np
import pytest

from test_import import get_import_error
from test_import_formats import DENSITY, assert_density, import_arrays, set_labels


@pytest.mark.xfail(reason="a labeled dimension no longer has its phony_dim name", strict=False)
def test_generated_name_selects_the_record_of_a_labeled_dimension(tmp_path):
    path = tmp_path / "input.h5"
    with h5py.File(path, "w") as file:
        set_labels(file.create_dataset("density", data=[DENSITY.T, 2 * DENSITY.T, 3 * DENSITY.T]), "tyx")
        file["time"] = [10.0, 20.0, 30.0]
    density, time = import_arrays(path, import__selection="phony_dim_0=0")
    assert time == 10
    np.testing.assert_array_equal(density, DENSITY)


@pytest.mark.xfail(reason="a labeled dimension no longer has its phony_dim name", strict=False)
def test_generated_names_select_ranges_of_labeled_dimensions(tmp_path):
    path = tmp_path / "input.h5"
    with h5py.File(path, "w") as file:
        set_labels(file.create_dataset("density", data=np.pad(DENSITY.T, 2)), "yx")
    assert_density(path, import__selection="phony_dim_0=2:-2, phony_dim_1=2:-2")


@pytest.mark.xfail(reason="axisLabels are read from the group of the link", strict=False)
def test_soft_link_has_the_axis_labels_of_its_target(tmp_path):
    path = tmp_path / "input.h5"
    with h5py.File(path, "w") as file:
        file.create_dataset("meshes/E/x", data=DENSITY).parent.attrs.update(axisLabels=["x", "y"], dataOrder="C")
        file["density"] = h5py.SoftLink("/meshes/E/x")
    assert_density(path)


@pytest.mark.xfail(reason="an integer range of another width is also taken in unpacked units", strict=False)
def test_integer_range_of_a_packed_variable_is_in_stored_units(tmp_path):
    path = tmp_path / "input.h5"
    with h5py.File(path, "w") as file:
        dataset = file.create_dataset("density", data=np.where(DENSITY == 7, 32000, DENSITY).astype("i2"))
        dataset.attrs.update(scale_factor=0.1, valid_range=[0, 30000])
    assert "valid range" in get_import_error(path)

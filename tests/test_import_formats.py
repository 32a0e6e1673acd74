"""The layouts, names and attributes of NetCDF and HDF5 files that the import applies or refuses."""

import os
import struct
import subprocess

import h5py
import netCDF4
import numpy as np
import pytest

from cluster_harness import run_program
from test_import import (DENSITY_ONLY, PLOTFILE, PROGRAM, extract_sample, format_overrides, get_import_error,
                         write_density)

DENSITY = 1 + np.arange(256.0).reshape(16, 16)  # Indexed [x, y].
CENTERS = (np.arange(16) + 0.5) / 16


def import_arrays(path, **overrides):
    """Returns the density, indexed [x, y], and the time of step 0. A key has "__" for each dot."""
    overrides = {key.replace("__", "."): value for key, value in overrides.items()}
    output_path = path.parent / "output.nc"
    run_program(PROGRAM, "reference", *format_overrides({"import.path": path, **DENSITY_ONLY, **overrides}),
                "--steps", 1, "--export-step", 0, "--format", "netcdf", "--output", output_path)
    with netCDF4.Dataset(output_path) as dataset:
        return np.asarray(dataset["density"][:]).T, float(dataset["time"][...])


def assert_density(path, expected=DENSITY, **overrides):
    np.testing.assert_array_equal(import_arrays(path, **overrides)[0], expected)


def attach_scale(dataset, index, name, values, scale_name=""):
    scale = dataset.file.create_dataset(name, data=values)
    scale.make_scale(scale_name)
    dataset.dims[index].attach_scale(scale)


def set_labels(dataset, labels):
    for dimension, label in zip(dataset.dims, labels):
        dimension.label = label


@pytest.fixture
def path(tmp_path):
    return tmp_path / "input.h5"


def add_many_groups(file):
    for index in range(33000):
        file.create_group(f"outputs/{index}")


@pytest.mark.parametrize("add_objects", [
    add_many_groups,
    lambda file: file.create_group("mesh/block").update(mesh=h5py.SoftLink("/mesh"), root=file["/"]),
    lambda file: file.update(grid=h5py.ExternalLink("absent.h5", "/grid"), old=h5py.SoftLink("/absent")),
    lambda file: file.create_dataset("#refs#/a", data=[1.0]),
    lambda file: file.create_dataset("other", data=[1.0]).attrs.create("bounds", np.eye(2)),
    lambda file: file["density"].attrs.update(bounds=np.eye(2), parent=file.ref, empty=h5py.Empty("f8")),
    lambda file: file.update(committed_type=np.dtype("f8")),
])
def test_other_objects_of_an_hdf5_file_do_not_matter(path, add_objects):
    with h5py.File(path, "w", userblock_size=512) as file:
        file["density"] = DENSITY.T
        add_objects(file)
    assert_density(path)
    result = run_program(PROGRAM, "reference", f"--set=import.path={path}", expected_code=1)
    assert "it has no variable 'momentum_0', only " in result.stderr and "density" in result.stderr


@pytest.mark.parametrize("dtype", [np.longdouble, "f2", ">f4", ">i2", "u8"])
def test_every_hdf5_number_type_is_converted(path, dtype):
    with h5py.File(path, "w") as file:
        file.create_dataset("density", data=(4 * DENSITY.T).astype(dtype)).attrs["scale_factor"] = np.longdouble(0.25)
    assert_density(path)


@pytest.mark.parametrize("options, message", [
    ({"data": DENSITY.astype("S8")}, "'density': its values are no integers or floating-point numbers"),
    ({"data": DENSITY.astype(complex)}, "'density': its values are no integers or floating-point numbers"),
    ({"data": h5py.Empty("f8")}, "'/density' has no values"),
    ({"data": DENSITY, "compression": "lzf"}, "'/density' needs the HDF5 filter 32000 (lzf)"),
])
def test_unreadable_dataset_is_refused_before_the_run(path, tmp_path, options, message):
    with h5py.File(path, "w") as file:
        file.create_dataset("density", **options)
    result = run_program(PROGRAM, "run", *format_overrides({"import.path": path, **DENSITY_ONLY}), "--nodes", 3,
                         "--data-dir", tmp_path / "run", expected_code=1)
    assert message in result.stderr and not list(tmp_path.glob("run/*/*"))


def test_link_without_a_target_is_no_absent_time(path):
    with h5py.File(path, "w") as file:
        file.update(density=DENSITY, time=h5py.SoftLink("/absent"))
    assert "'/time' is damaged, or a link without a target" in get_import_error(path)


@pytest.mark.parametrize("name_dimensions", [
    lambda dataset: set_labels(dataset, "xy"),
    lambda dataset: [attach_scale(dataset, index, name, np.arange(17) / 16) for index, name in enumerate("xy")],
    lambda dataset: [attach_scale(dataset, index, f"grid/{name}c", CENTERS, name) for index, name in enumerate("xy")],
    lambda dataset: dataset.attrs.update(axisLabels=np.array(["x", "z"], "S"), dataOrder=np.bytes_("C")),
    lambda dataset: dataset.parent.attrs.update(axisLabels=["y", "x"], dataOrder="F"),
    lambda dataset: [set_labels(dataset, "xy"), attach_scale(dataset, 0, "x", CENTERS),
                     dataset.dims[1].attach_scale(dataset.file["x"])],
    lambda dataset: [dataset.file.move("density", "E/x"), dataset.file["E"].attrs.update(axisLabels=["x", "y"]),
                     dataset.file.update(link=h5py.SoftLink("E/x"), density=h5py.SoftLink("/link"))],
])
def test_hdf5_names_of_dimensions_give_the_axes(path, name_dimensions):
    with h5py.File(path, "w") as file:
        name_dimensions(file.create_dataset("density", data=DENSITY))
    assert_density(path)


@pytest.mark.parametrize("labels, scale, message", [
    (["x", ""], None, "the dimension 'x' of 'density' would be axis 1"),
    (["x", "y"], ("y", CENTERS), "has the contradictory names y and x"),
    (["", ""], ("y", CENTERS[::-1]), "the coordinate 'y' decreases"),
])
def test_ambiguous_hdf5_axes_are_refused(path, labels, scale, message):
    with h5py.File(path, "w") as file:
        set_labels(file.create_dataset("density", data=DENSITY), labels)
        if scale:
            attach_scale(file["density"], 0, *scale)
    assert message in get_import_error(path)


def test_hdf5_shape_is_that_of_the_dataset_and_not_of_its_scales(path):
    with h5py.File(path, "w") as file:
        dataset = file.create_dataset("density", data=np.pad(DENSITY.T, 2))
        for index, name in enumerate("yx"):
            attach_scale(dataset, index, name, CENTERS)
    assert "(y: 20, x: 20)" in get_import_error(path)
    assert_density(path, import__selection="x=2:-2,y=2:-2")


@pytest.mark.parametrize("has_scale", [True, False])
def test_hdf5_dataset_may_name_only_its_time(path, has_scale):
    with h5py.File(path, "w") as file:
        dataset = file.create_dataset("density", data=[0 * DENSITY, DENSITY.T])
        if has_scale:
            attach_scale(dataset, 0, "time", [1.5, 2.5])
        else:
            file["time"] = [1.5, 2.5]
            set_labels(dataset, ["time"])
    density, time = import_arrays(path)
    assert time == 2.5 and np.array_equal(density, DENSITY)


@pytest.mark.parametrize("labels", [[], ["t", "y", "x"], ["time"]])
def test_hdf5_dimensions_without_scales_have_the_names_of_the_netcdf_library(path, labels):
    with h5py.File(path, "w") as file:
        file.update({"a": np.zeros(7), "b/c": np.zeros((3, 5)), "density": [DENSITY.T, 0 * DENSITY], "time": [4.0, 5]})
        set_labels(file["density"], labels)
    with netCDF4.Dataset(path) as dataset:
        name = dataset["density"].dimensions[0]
    assert labels or f"({name}: 2, " in get_import_error(path)
    density, time = import_arrays(path, import__selection=f"{name}=0")
    assert time == 4 and np.array_equal(density, DENSITY)


def test_variable_without_the_last_record_is_refused(tmp_path):
    path = tmp_path / "input.nc"
    with netCDF4.Dataset(path, "w") as dataset:
        for name, length in ("time", None), ("x", 16), ("y", 16):
            dataset.createDimension(name, length)
        dataset.createVariable("density", "f8", ("time", "x", "y"))[0] = DENSITY
        dataset.createVariable("time", "f8", ("time",))[:] = [1, 2]
    assert "'density' has 1 indices of the dimension 'time', and 'time' has 2" in get_import_error(path)
    assert import_arrays(path, import__selection="time=0")[1] == 1


def test_netcdf_variable_may_be_the_coordinate_of_its_first_dimension(tmp_path):
    path = tmp_path / "input.nc"
    with netCDF4.Dataset(path, "w") as dataset:
        for name in "xy":
            dataset.createDimension(name, 16)
        dataset.createVariable("x", "f8", ("x", "y"))[:] = DENSITY
    assert_density(path, import__variables__density="x")


def test_file_with_a_writer_is_refused_by_its_lock(path):
    with h5py.File(path, "w", locking=True) as file:
        file["density"] = DENSITY.T
        file.flush()
        assert "another process has it open for writing" in get_import_error(path)


def test_large_compressed_chunk_is_read_once(path, tmp_path):
    values = np.random.default_rng(1).random((3072, 3072))
    with h5py.File(path, "w") as file:
        file.create_dataset("density", data=values, chunks=values.shape, fletcher32=True)
    overrides = format_overrides({"import.path": path, **DENSITY_ONLY, "roots.x": 6, "roots.y": 6, "cells": 512})
    subprocess.run(["strace", "-f", "-qq", "-o", tmp_path / "calls", "-e", "trace=read,pread64", "-P", path, PROGRAM,
                    "reference", "--steps=1", *overrides], check=True, capture_output=True)
    assert (tmp_path / "calls").read_text().count(f"= {values.nbytes + 4}\n") == 1


@pytest.mark.parametrize("dtype, value, attributes, message", [
    ("f8", -999, {"FillValue": -999.0}, "fill value -999"),
    ("f8", -999, {"missing_value": "-999"}, "fill value -999"),
    ("f8", 1e20, {"missing_value": np.float32(1e20)}, "fill value 1e+20"),
    ("i2", -999, {"scale_factor": 0.5, "valid_range": [0, 1000]}, "value -999, and its valid range is 0 to 1000"),
    ("i2", -999, {"scale_factor": 0.5, "valid_min": 0.0}, "value -999, and its valid range is 0 to inf"),
    ("i2", 1200, {"scale_factor": 0.5, "valid_range": [0, 1000]}, "value 1200, and its valid range is 0 to 1000"),
    ("f8", 1, {"valid_range": [0.0, 1, 2]}, "valid_range has 3 numbers, expected 2"),
    ("f8", 1, {"scale_factor": np.ones(1, "f8, f8")}, "scale_factor is not one number"),
    ("f8", 1, {"ScaleFactor": 0.5}, "its attribute ScaleFactor is of an unknown convention"),
    ("i2", 1, {"_Unsigned": "maybe"}, "_Unsigned is neither true nor false"),
])
def test_attribute_that_changes_the_values_is_never_ignored(path, dtype, value, attributes, message):
    with h5py.File(path, "w") as file:
        dataset = file.create_dataset("density", data=DENSITY.astype(dtype))
        dataset[3, 4] = value
        dataset.attrs.update(attributes)
    assert message in get_import_error(path)


@pytest.mark.parametrize("values, attributes", [
    ((DENSITY - 300).astype("i2"), {"add_offset": 300.0, "valid_range": [1.0, 256], "ScaleFactor": 1}),
    ((DENSITY - 300).astype("i2").view("u2"), {"add_offset": 300.0, "_Unsigned": "false"}),
    (DENSITY - 1, {"add_offset": 1.0, "fill_value": 0, "missing_value": h5py.Empty("f8")}),
    ((DENSITY + 40000).astype("u2").view("i2"), {"add_offset": -40000.0, "_Unsigned": True}),
])
def test_packed_values_are_decoded(path, values, attributes):
    with h5py.File(path, "w") as file:
        file.create_dataset("density", data=values.T).attrs.update(attributes)
    assert_density(path)


def test_truncated_classic_file_with_free_header_space_is_refused(tmp_path):
    path = write_density(tmp_path / "input.nc", "f8", DENSITY, {})
    content = path.read_bytes()
    header, values = content[:-DENSITY.nbytes], content[-DENSITY.nbytes:]
    path.write_bytes(header[:-4] + struct.pack(">i", len(header) + 10000) + bytes(10000) + values)
    assert_density(path)
    os.truncate(path, path.stat().st_size - 1024)
    assert "input.nc is truncated" in get_import_error(path)


@pytest.mark.parametrize("seed", range(24))
def test_random_netcdf_variable_equals_what_the_library_reads(tmp_path, seed):
    random = np.random.default_rng(seed)
    file_format = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4"][seed % 4]
    dtypes = ["i1", "i2", "i4", "f4", "f8"] + (["u1", "u2", "u4", "i8", "u8"] if seed % 4 > 1 else [])
    lengths = {"t": 3, "x": 19, "y": int(random.choice([17, 701])), "species": 3}
    names = ["t"] * int(random.integers(2)) + list(random.permutation(["x", "y", "species"]))
    path = tmp_path / "input.nc"
    with netCDF4.Dataset(path, "w", format=file_format) as dataset:
        for name, length in lengths.items():
            dataset.createDimension(name, None if name == "t" else length)
        for name in random.permutation(["density", "other"][:random.integers(1, 3)]):
            variable = dataset.createVariable(name, random.choice(dtypes), names, zlib=bool(random.integers(2)))
            variable[:] = random.integers(-100 * (variable.dtype.kind != "u"), 100, [lengths[key] for key in names])
            variable.scale_factor = 0.25
        indices = {"t": -1, "x": slice(2, 18), "y": slice(-16, None), "species": 1}
        expected = dataset["density"][tuple(indices[name] for name in names)]
    assert_density(path, expected if names.index("x") < names.index("y") else expected.T,
                   import__selection="x=2:18,y=-16:,species=1")


def test_damaged_classic_header_never_crashes(tmp_path):
    path = write_density(tmp_path / "input.nc", "f8", DENSITY, {"scale_factor": 2.0})
    content = path.read_bytes()
    for offset in range(4, len(content) - DENSITY.nbytes, 4):
        path.write_bytes(content[:offset] + b"\xff" * 4 + content[offset + 4:])
        result = subprocess.run([PROGRAM, "reference", *format_overrides({"import.path": path, **DENSITY_ONLY})],
                                capture_output=True, text=True, errors="replace")
        assert result.returncode == 0 or (result.returncode == 1 and "cannot import" in result.stderr), offset


def write_momentum(path, density_dimensions, momentum_dimensions, component_count=2):
    """Each variable is DENSITY, if its first dimension is axis 1."""
    with netCDF4.Dataset(path, "w") as dataset:
        for name in sorted({*density_dimensions, *momentum_dimensions}):
            dataset.createDimension(name, 16)
        dataset.createDimension("momentum_component", component_count)
        dataset.createVariable("density", "f8", density_dimensions)[:] = DENSITY.T
        dataset.createVariable("momentum", "f8", ("momentum_component", *momentum_dimensions))[:] = DENSITY.T
    return [PROGRAM, "reference", f"--set=import.path={path}", "--steps", 1]


@pytest.mark.parametrize("density_dimensions, momentum_dimensions, message", [
    (("r", "theta"), ("theta", "r"), "the dimension 'r' would be axis 1 of 'density', but axis 0 of 'momentum'"),
    (("x", "y"), ("x_face", "y"), "the dimension 'y' would be axis 1 of 'density', but axis 0 of 'momentum'"),
    (("r", "theta"), ("r", "theta_face"), None),
    (("x", "y"), ("y", "x"), None),
    (("n", "n"), ("n", "n"), None),
])
def test_a_dimension_is_one_axis_in_all_variables(path, density_dimensions, momentum_dimensions, message):
    command = write_momentum(path, density_dimensions, momentum_dimensions)
    assert (message or "") in run_program(*command, expected_code=1 if message else 0).stderr


def test_variable_with_more_components_than_its_field_is_refused(path):
    command = write_momentum(path, ("y", "x"), ("y", "x"), component_count=3)
    assert "'momentum' has 3 components, expected 2" in run_program(*command, expected_code=1).stderr
    run_program(*command, "--set=import.variables.momentum=momentum_0, momentum_2")


def test_initializer_sees_the_imported_time(path):
    with h5py.File(path, "w") as file:
        file["time"] = 5.0
    assert_density(path, np.full((16, 16), 6.0), import__variables__density='""', fill=1, time_factor=1)


def test_selection_chooses_the_components(path):
    command = write_momentum(path, ("y", "x"), ("y", "x"), component_count=3)
    with netCDF4.Dataset(path, "a") as dataset:
        dataset["momentum"][:] = [DENSITY.T + component for component in range(3)]
    for first in (0, 1):
        selected = run_program(*command, f"--set=import.selection=momentum_component={first}:{first + 2}")
        named = run_program(*command, f"--set=import.variables.momentum=momentum_{first}, momentum_{first + 1}")
        assert selected.stdout == named.stdout


def write_staggered_velocities(path, face_count, has_cell_variable=False, face_coordinates=None):
    """The dimensions n and n1 count the cells and the faces along either axis. Returns the overrides for u and v."""
    with netCDF4.Dataset(path, "w") as dataset:
        dataset.createDimension("n", 16)
        dataset.createDimension("n1", face_count)
        for name, dimensions in {"u": ("n", "n1"), "v": ("n1", "n")}.items():
            dataset.createVariable(name, "f8", dimensions)[:16, :16] = DENSITY.T
        if has_cell_variable:
            dataset.createVariable("pressure", "f8", ("n", "n"))
        if face_coordinates is not None:
            dataset.createVariable("n", "f8", ("n",))[:] = CENTERS
            dataset.createVariable("n1", "f8", ("n1",))[:] = face_coordinates
    return {"import.path": path, "import.variables.density": "v", "import.variables.momentum": "u, v",
            "import.selection": "n1=:16"}


@pytest.mark.parametrize("layout", [
    {"face_count": 17},
    {"face_count": 17, "face_coordinates": np.linspace(0, 1, 17)},
    {"face_count": 16, "has_cell_variable": True},
    {"face_count": 16, "has_cell_variable": True, "face_coordinates": np.arange(16) / 16},
    {"face_count": 16, "has_cell_variable": True, "face_coordinates": np.arange(1, 17) / 16},
])
def test_staggered_dimensions_may_serve_both_axes(path, layout):
    assert_density(path, **write_staggered_velocities(path, **layout))


@pytest.mark.parametrize("layout", [
    {"face_count": 17, "face_coordinates": np.linspace(0, 2 * np.pi, 17)},
    {"face_count": 16, "has_cell_variable": True, "face_coordinates": 2 * np.pi * CENTERS},
    {"face_count": 20},
    {"face_count": 20, "has_cell_variable": True},
])
def test_transposed_variable_with_a_selection_is_refused(path, layout):
    overrides = format_overrides(write_staggered_velocities(path, **layout))
    assert "would be axis" in run_program(PROGRAM, "reference", *overrides, expected_code=1).stderr


def test_plotfile_whose_time_is_nan_is_refused(tmp_path):
    header = extract_sample(tmp_path, "amrex_2d") / "Header"
    header.write_text(header.read_text().replace("\n2.5\n", "\nnan\n", 1))
    overrides = format_overrides({**PLOTFILE, "import.path": header.parent})
    assert "the variable 'time' is NaN" in run_program(PROGRAM, "reference", *overrides, expected_code=1).stderr
    run_program(PROGRAM, "reference", *overrides, '--set=import.variables.time=""')

"""Initial states from AMReX plotfiles, and from NetCDF and HDF5 arrays."""

import json
import os
import shutil
import signal
import subprocess
import tarfile

import h5py
import netCDF4
import numpy as np
import pytest

from cluster_harness import BINARY_DIRECTORY, ENDLESS_STEP_COUNT, REPOSITORY, TIMEOUT_S, run_program, wait_until
import nudge

PROGRAM = BINARY_DIRECTORY / "import_application"
NAMES = ["density", "momentum_0", "momentum_1"]


def format_overrides(overrides):
    return [f"--set={key}={value}" for key, value in overrides.items()]


def import_patches(tmp_path, overrides):
    """Returns the patches after the steps that only refine, once a cluster and `reference` have agreed on them."""
    options = [*format_overrides(overrides), "--steps", overrides.get("max_level", 0) + 1]
    lines = run_program(PROGRAM, "run", *options, "--nodes", 3, "--workers", 2, "--data-dir", tmp_path / "run").stdout
    assert lines == run_program(PROGRAM, "reference", *options, "--check").stdout
    return list(nudge.Client(tmp_path / "run", program=PROGRAM).read_mesh_patches(options[-1]))


def get_values(patch):
    return np.concatenate([patch.fields["density"], patch.fields["momentum"]])


def select_cells(values, patch):
    """`values` has all cells of the patch's level, and is indexed [variable, x, y] or [variable, x, y, z]."""
    shape = get_values(patch).shape[1:]
    ranges = [slice(index * size, (index + 1) * size) for index, size in zip(patch.position, shape)]
    return values[(slice(None), *ranges)]


def assert_patches_equal(patches, values):
    assert sum(get_values(patch).size for patch in patches) == values.size
    for patch in patches:
        np.testing.assert_array_equal(get_values(patch), select_cells(values, patch))


def draw_values(*shape, seed=1):
    return np.random.default_rng(seed).random((len(NAMES), *shape))


def write_netcdf(path, values, dimensions="xy", file_format="NETCDF4", names=NAMES, **options):
    """`dimensions` are those of `values` after the first."""
    with netCDF4.Dataset(path, "w", format=file_format) as dataset:
        dataset.title = "An attribute of odd length"
        for name, length in zip(dimensions, values.shape[1:]):
            dataset.createDimension(name, None if name == "t" else length)
        for name, array in zip(names, values):
            variable = dataset.createVariable(name, values.dtype, tuple(dimensions), **options)
            variable.units = "1"
            variable[:] = array
    return path


def extract_sample(tmp_path, name):
    with tarfile.open(REPOSITORY / "tests/import_samples/peers.tar.xz") as archive:
        archive.extractall(tmp_path)
    return tmp_path / name


def compute_amrex_sample(level, shape, cell_count):
    """The values that the sample's writer has set, on all cells of a level."""
    indices = np.indices([cell_count] * len(shape))
    code = 1000 * level + sum(index / 128 ** axis for axis, index in enumerate(indices))
    return np.stack([code, -code, code + 0.5])


@pytest.mark.parametrize("name, dimension_count, levels, boxes", [
    ("amrex_2d", 2, [0, 1, 2], [None, (6, 22), (20, 36)]),
    ("amrex_2d_float", 2, [0, 1, 2], [None, (6, 22), (20, 36)]),
    ("amrex_2d_no_fab_headers", 2, [0, 1, 2], [None, (6, 22), (20, 36)]),
    ("amrex_3d_ratio_4", 3, [0, 2], [None, (24, 36)]),
])
def test_plotfile_of_amrex_gives_its_levels_and_its_time(tmp_path, name, dimension_count, levels, boxes):
    patches = import_patches(tmp_path, {
        "import.path": extract_sample(tmp_path, name), "import.variables.momentum": "xmom, ymom", "max_level": 2,
        "dimensions": dimension_count})
    expected = []
    for level in range(3):
        values = compute_amrex_sample(levels.index(level) if level in levels else 0, [0] * dimension_count, 16 << level)
        values = values.astype(np.float32) if "float" in name else values
        if level > 0:
            fine_values, values = values, expected[-1]
            for axis in range(dimension_count):
                values = values.repeat(2, axis + 1)
            if level in levels:
                box = (slice(None), *[slice(*boxes[levels.index(level)])] * dimension_count)
                values[box] = fine_values[box]
        expected.append(values)
    first, end = boxes[-1]
    finest_positions = {patch.position for patch in patches if patch.level == 2}
    assert finest_positions >= set(np.ndindex(*[(end + 7) // 8] * dimension_count)) - {
        position for position in np.ndindex(*[8] * dimension_count) if min(position) < first // 8}
    assert {patch.level for patch in patches} >= {1, 2}
    for patch in patches:
        np.testing.assert_array_equal(get_values(patch), select_cells(expected[patch.level], patch))
        assert patch.scalars["time"] == 2.5 + 1


def test_output_of_bout_gives_one_plane_without_guard_cells(tmp_path):
    path = extract_sample(tmp_path, "BOUT.dmp.0.nc")
    patches = import_patches(tmp_path, {
        "import.path": path, "import.selection": "x=2:-2", "import.variables.density": "n",
        "import.variables.momentum": "omega,phi", "import.variables.time": "t_array", "roots.y": 4})
    with netCDF4.Dataset(path) as dataset:
        assert_patches_equal(patches, np.stack([dataset[name][-1, 2:-2, 0, :] for name in ("n", "omega", "phi")]))
        assert patches[0].scalars["time"] == dataset["t_array"][-1] + 1 > 1


@pytest.mark.parametrize("file_format, max_level", [("plotfile", 2), ("netcdf", 0)])
def test_an_export_is_imported_exactly(tmp_path, file_format, max_level):
    blob = BINARY_DIRECTORY / "blob"
    mesh = format_overrides({"mesh.patch_cells": 8, "mesh.max_level": max_level})
    run_program(blob, "reference", *mesh, "--steps", 8, "--export-step", 8, "--format", file_format,
                "--output", tmp_path / "first")
    run_program(blob, "reference", *mesh, "--set", f"import.path={tmp_path / 'first'}", "--set", "blob.amplitude=5",
                "--steps", 3, "--export-step", max_level, "--format", file_format, "--output", tmp_path / "second")
    if file_format == "netcdf":
        with netCDF4.Dataset(tmp_path / "first") as first, netCDF4.Dataset(tmp_path / "second") as second:
            for name in ("state", "potential", "time"):
                np.testing.assert_array_equal(first[name][...], second[name][...])
        return
    for level in range(max_level + 1):
        first, second = ((tmp_path / name / f"Level_{level}/Cell_H").read_text().splitlines()
                         for name in ("first", "second"))
        # The extremes of the 3 imported variables in each box. The solver's history follows them.
        assert [line.split(",")[:3] for line in first] == [line.split(",")[:3] for line in second]


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4"])
def test_named_dimensions_may_have_any_order(tmp_path, file_format):
    values = draw_values(16, 24, 8).astype(np.float32)
    path = write_netcdf(tmp_path / "input.nc", values.transpose(0, 2, 3, 1), "yzx", file_format)
    overrides = {"import.path": path, "dimensions": 3, "roots.y": 3, "roots.z": 1}
    assert_patches_equal(import_patches(tmp_path, overrides), values)
    os.truncate(path, path.stat().st_size - 1)
    assert "truncated" in run_program(PROGRAM, "reference", *format_overrides(overrides), expected_code=1).stderr


def test_hdf5_arrays_have_x_last_and_the_initializer_sets_the_rest(tmp_path):
    values = draw_values(16, 24)
    with h5py.File(tmp_path / "input.h5", "w") as file:
        file.create_dataset("plasma/n", data=values[0].T, chunks=(5, 7), compression="gzip")
        file["plasma/flow"] = values[2].T
    patches = import_patches(tmp_path, {"import.path": tmp_path / "input.h5", "import.variables.density": "plasma/n",
                                        "import.variables.momentum": ",/plasma/flow", "roots.y": 3, "fill": 7})
    values[1] = 7
    assert_patches_equal(patches, values)


@pytest.mark.parametrize("selection, index", [("", 2), ("t=0", 0), ("t = -2, x = :, y=0:16", 1)])
def test_selection_chooses_a_record(tmp_path, selection, index):
    values = draw_values(3, 16, 16)
    path = write_netcdf(tmp_path / "input.nc", values, "txy", "NETCDF3_CLASSIC")
    patches = import_patches(tmp_path, {"import.path": path, "import.selection": selection})
    assert_patches_equal(patches, values[:, index])


def truncate_file(name, size_bytes):
    return lambda directory: os.truncate(directory / name, size_bytes)


PLOTFILE = {"import.path": "amrex_2d", "import.variables.momentum": "xmom,ymom", "max_level": 2}
NETCDF = {"import.path": "input.nc"}


@pytest.mark.parametrize("overrides, damage, message", [
    ({"import.path": "absent"}, None, "cannot open absent: No such file"),
    ({"import.path": "amrex_2d/Header"}, None, "neither a NetCDF nor an HDF5 file"),
    ({"import.path": "amrex_2d/Level_0"}, None, "cannot open amrex_2d/Level_0/Header"),
    ({**PLOTFILE, "roots.x": 3}, None, "its level 0 has 16 x 16 cells, and the root patches have 24 x 16"),
    ({**PLOTFILE, "dimensions": 3}, None, "it has 2 dimensions"),
    ({**PLOTFILE, "size": 2}, None, "its domain spans 0 to 1 along axis 0"),
    ({**PLOTFILE, "max_level": 1}, None, "its level 2 has 64 x 64 cells"),
    ({**PLOTFILE, "import.variables.density": "rho"}, None, "it has no variable 'rho', only density, xmom, ymom"),
    ({**PLOTFILE, "import.variables.momentum": "xmom"}, None, "1 variables are named, but it has 2 components"),
    ({**PLOTFILE, "import.variables.speed": "xmom"}, None, "unknown key import.variables.speed"),
    ({**PLOTFILE, "import.selection": "x=1"}, None, "a selection is only for NetCDF"),
    (PLOTFILE, truncate_file("amrex_2d/Header", 150), "amrex_2d/Header is truncated"),
    (PLOTFILE, truncate_file("amrex_2d/Level_1/Cell_H", 40), "Level_1/Cell_H is truncated"),
    (PLOTFILE, truncate_file("amrex_2d/Level_2/Cell_D_00000", 6000), "Level_2/Cell_D_00000 is truncated"),
    (PLOTFILE, lambda directory: (directory / "amrex_2d/Level_0/Cell_D_00000").unlink(), "Level_0/Cell_D_00000"),
    ({**NETCDF, "roots.y": 3}, None, "(x: 16, y: 16), which give 16 x 16 cells, and the root patches have 16 x 24"),
    ({**NETCDF, "import.variables.density": "n"}, None, "for the field 'density', it has no variable 'n'"),
    ({**NETCDF, "import.variables.time": "t"}, None, "for the scalar 'time', it has no variable 't'"),
    ({**NETCDF, "import.variables.time": "density"}, None, "a scalar needs one value"),
    ({**NETCDF, "import.selection": "x=2:"}, None, "which give 14 x 16 cells"),
    ({**NETCDF, "import.selection": "x=16"}, None, "outside the dimension 'x'"),
    ({**NETCDF, "import.selection": "r=1"}, None, "names the dimension 'r'"),
    ({**NETCDF, "import.selection": "x"}, None, "expected DIMENSION=INDEX"),
])
def test_an_unusable_file_is_refused_before_anything_is_written(tmp_path, monkeypatch, overrides, damage, message):
    monkeypatch.chdir(tmp_path)
    extract_sample(tmp_path, "amrex_2d")
    write_netcdf(tmp_path / "input.nc", draw_values(16, 16))
    if damage:
        damage(tmp_path)
    for command in (["reference"], ["simulate", "--nodes", 3], ["run", "--nodes", 3, "--data-dir", "run"]):
        assert message in run_program(PROGRAM, *command, *format_overrides(overrides), expected_code=1).stderr
    assert not list(tmp_path.glob("run/*/*"))


@pytest.mark.parametrize("value, options, message", [(np.nan, {}, "density"), (-1, {"fill_value": -1}, "fill value")])
def test_missing_values_fail_the_first_step(tmp_path, value, options, message):
    values = draw_values(16, 16)
    values[0, 9, 3] = value
    path = write_netcdf(tmp_path / "input.nc", values, **options)
    result = run_program(PROGRAM, "run", "--set", f"import.path={path}", "--nodes", 3, "--data-dir", tmp_path / "run",
                         expected_code=1)
    assert message in result.stderr and result.stdout == ""


DENSITY_ONLY = {"import.variables.momentum": "", "fill": 1}


def write_density(path, dtype, values, attributes, file_format="NETCDF3_CLASSIC"):
    """Leaves the rows after those of `values` unwritten."""
    with netCDF4.Dataset(path, "w", format=file_format) as dataset:
        for name in "xy":
            dataset.createDimension(name, 16)
        variable = dataset.createVariable("density", dtype, ("x", "y"))
        variable[:len(values)] = values
        variable.setncatts(attributes)
    return path


def get_import_error(path):
    return run_program(PROGRAM, "reference", *format_overrides({"import.path": path, **DENSITY_ONLY}),
                       expected_code=1).stderr


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF4"])
@pytest.mark.parametrize("dtype, row_count, attributes, message", [
    ("i4", 8, {}, "fill value -2147483647"),
    ("i2", 8, {"scale_factor": 0.5}, "fill value -32767"),
    ("f4", 16, {"missing_value": [-999, 1.1]}, "fill value 1.1"),
    ("f8", 16, {"valid_range": [2.0, 3.0]}, "valid range is 2 to 3"),
    ("f8", 16, {"valid_max": 1.0}, "valid range is -inf to 1"),
    ("f8", 16, {"scale_factor": "2"}, "scale_factor is not one number"),
])
def test_missing_data_of_each_convention_is_refused(tmp_path, file_format, dtype, row_count, attributes, message):
    path = write_density(tmp_path / "input.nc", dtype, np.full((row_count, 16), 1.1), attributes, file_format)
    assert message in get_import_error(path)


def test_unwritten_part_of_an_hdf5_dataset_is_refused(tmp_path):
    with h5py.File(tmp_path / "input.h5", "w") as file:
        file.create_dataset("density", (16, 16), "f8", fillvalue=-999, chunks=(4, 4))[:8] = 1
    assert "fill value -999" in get_import_error(tmp_path / "input.h5")


def write_external_link(file, name, target):
    file[name] = h5py.ExternalLink(target.file.filename, target.name)


def write_external_storage(file, name, target):
    segment = (target.file.filename, target.id.get_offset(), target.nbytes)
    file.create_dataset(name, target.shape, target.dtype, external=[segment])


def write_virtual_dataset(file, name, target):
    layout = h5py.VirtualLayout(target.shape, target.dtype)
    layout[...] = h5py.VirtualSource(target)
    file.create_virtual_dataset(name, layout)


def write_external_group(file, name, target):
    write_external_link(file, "group", target.parent)
    file[name] = h5py.SoftLink("/group" + target.name.removeprefix("/source"))


@pytest.mark.parametrize("name, shape", [("density", (16, 16)), ("time", (1,))])
@pytest.mark.parametrize("write_reference, message", [
    (write_external_link, "is behind an external link"), (write_external_group, "is behind an external link"),
    (write_external_storage, "has external storage"), (write_virtual_dataset, "is a virtual dataset")])
def test_hdf5_values_in_another_file_are_refused(tmp_path, name, shape, write_reference, message):
    with h5py.File(tmp_path / "target.h5", "w") as target, h5py.File(tmp_path / "input.h5", "w") as file:
        write_reference(file, name, target.create_dataset("source/values", data=np.ones(shape)))
        file.require_dataset("density", (16, 16), "f8")
    assert f"'/{name}' {message}" in get_import_error(tmp_path / "input.h5")


def test_hdf5_file_may_have_soft_links_and_unused_external_links(tmp_path):
    values = draw_values(16, 16)
    with h5py.File(tmp_path / "target.h5", "w") as target, h5py.File(tmp_path / "input.h5", "w") as file:
        write_external_link(file, "unused", target.create_dataset("values", data=values[1]))
        file["plasma/n"] = values[0].T
        file["density"] = h5py.SoftLink("/plasma/n")
    values[1:] = 1
    assert_patches_equal(import_patches(tmp_path, {"import.path": tmp_path / "input.h5", **DENSITY_ONLY}), values)


def test_variable_may_have_the_name_of_a_dimension(tmp_path):
    values = draw_values(16, 16)
    path = write_netcdf(tmp_path / "input.nc", values, names=["y", *NAMES[1:]])
    assert_patches_equal(import_patches(tmp_path, {"import.path": path, "import.variables.density": "y"}), values)


def test_unsigned_packed_bytes_have_no_missing_value(tmp_path):
    values = np.arange(256).reshape(16, 16)
    path = write_density(tmp_path / "input.nc", "i1", values.astype("i1"),
                         {"_Unsigned": "true", "scale_factor": 0.5, "valid_range": np.array([0, -1], "i1")})
    assert_patches_equal(import_patches(tmp_path, {"import.path": path, **DENSITY_ONLY}),
                         np.stack([values / 2, values ** 0, values ** 0]))


def test_unsigned_attribute_may_be_a_variable_length_string(tmp_path):
    values = np.arange(256).reshape(16, 16)
    path = write_density(tmp_path / "input.nc", "i1", values.astype("i1"), {}, file_format="NETCDF4")
    with netCDF4.Dataset(path, "a") as dataset:
        dataset["density"].setncattr_string("_Unsigned", "true")
    assert_patches_equal(import_patches(tmp_path, {"import.path": path, **DENSITY_ONLY}),
                         np.stack([values, values ** 0, values ** 0]))


def test_descending_coordinate_is_refused(tmp_path):
    path = write_density(tmp_path / "input.nc", "f8", np.ones((16, 16)), {})
    with netCDF4.Dataset(path, "a") as dataset:
        dataset.createVariable("x", "f8", ("x",))[:] = np.arange(16)
        dataset.createVariable("y", "f8", ("y",))[:] = -np.arange(16)
    assert "the coordinate 'y' decreases" in get_import_error(path)


def test_a_run_needs_the_same_file_for_its_first_levels_and_none_afterwards(processes, tmp_path):
    path = extract_sample(tmp_path, "amrex_2d")
    options = format_overrides({**PLOTFILE, "import.path": path})
    expected = run_program(PROGRAM, "reference", *options, "--steps", 400).stdout.splitlines()
    command = [PROGRAM, "run", *options, "--nodes", 5, "--data-dir", tmp_path / "run"]
    run_program(*command, "--steps", 1)

    path.rename(tmp_path / "original")
    assert "cannot import" in run_program(*command, "--steps", 3, expected_code=1).stderr
    (tmp_path / "amrex_2d_float").rename(path)
    assert "the run has started from one with" in run_program(*command, "--steps", 3, expected_code=1).stderr
    shutil.rmtree(path)
    (tmp_path / "original").rename(path)
    run_program(*command, "--steps", 2)

    shutil.rmtree(path)
    run = processes.start_process(*command, "--steps", 400)
    run.wait_for_lines(5)
    os.kill(json.loads((tmp_path / "run/cluster.json").read_text())["nodes"][0]["pid"], signal.SIGKILL)
    assert run.wait_for_exit() == expected
    continued = run_program(PROGRAM, "reference", "--set", "max_level=2", "--set", "fill=1", "--from", tmp_path / "run",
                            "--from-step", 100, "--steps", 400)
    assert continued.stdout.splitlines() == expected


def start_importing_nodes(processes, tmp_path, paths, *options):
    addresses = [processes.reserve_address() for _ in range(3)]
    (tmp_path / "secret").write_text("0123456789abcdef" * 4)
    (tmp_path / "secret").chmod(0o600)
    return [processes.start_process(
        PROGRAM, "node", "--set", f"import.path={paths[index]}", "--nodes", 3, "--listen", address, *options,
        "--join", ",".join(addresses), "--secret-file", tmp_path / "secret", "--data-dir", tmp_path / str(index))
        for index, address in enumerate(addresses)]


def check_run_is_refused(nodes):
    for node in nodes:
        node.wait_for_exit(1)
        assert "the run failed after step 0: the imported file has the fingerprint" in node.read_stderr()


def test_nodes_with_different_files_commit_nothing(processes, tmp_path):
    paths = [write_netcdf(tmp_path / f"{index}.nc", draw_values(16, 16, seed=index // 2)) for index in range(3)]
    check_run_is_refused(start_importing_nodes(processes, tmp_path, paths))


def write_copies(tmp_path, size_mib, added_value):
    """Returns 3 files with different modification times. The last one has `added_value` in one cell."""
    values = draw_values(256, 256)
    paths = []
    for index in range(3):
        values[0, 30, 7] += added_value * (index == 2)
        paths.append(write_netcdf(tmp_path / f"{index}.nc", values, file_format="NETCDF3_CLASSIC"))
        os.truncate(paths[-1], size_mib << 20)
        os.utime(paths[-1], (index, index))
    return paths


@pytest.mark.parametrize("size_mib, has_equal_times", [(2, True), (300, False)])
def test_nodes_whose_files_differ_in_one_value_commit_nothing(processes, tmp_path, size_mib, has_equal_times):
    paths = write_copies(tmp_path, size_mib, added_value=1)
    for path in paths if has_equal_times else paths[:2]:
        os.utime(path, (0, 0))
    check_run_is_refused(start_importing_nodes(processes, tmp_path, paths, "--set", "cells=128"))


def test_large_copies_with_equal_times_and_different_values_commit_nothing(processes, tmp_path):
    paths = write_copies(tmp_path, 300, added_value=1)
    for path in paths:
        os.utime(path, (0, 0))
    check_run_is_refused(start_importing_nodes(processes, tmp_path, paths, "--set", "cells=128"))


def test_nodes_import_their_own_copies_of_a_small_file(processes, tmp_path):
    paths = write_copies(tmp_path, 2, added_value=0)
    for node in start_importing_nodes(processes, tmp_path, paths, "--set", "cells=128"):
        node.wait_for_exit()


def test_nodes_import_one_large_file(processes, tmp_path):
    path = write_copies(tmp_path, 300, added_value=0)[0]
    for node in start_importing_nodes(processes, tmp_path, [path] * 3, "--set", "cells=128"):
        node.wait_for_exit()


def test_resume_refuses_a_changed_large_file_with_its_former_modification_time(tmp_path):
    path, _, changed_path = write_copies(tmp_path, 300, added_value=1)
    command = [PROGRAM, "run", *format_overrides({"import.path": path, "cells": 128, "max_level": 2}), "--nodes", 3,
               "--data-dir", tmp_path / "run"]
    run_program(*command, "--steps", 1)
    shutil.copyfile(changed_path, path)
    os.utime(path, (0, 0))
    assert "all nodes must read the same file" in run_program(*command, "--steps", 3, expected_code=1).stderr


def test_resume_refuses_a_plotfile_with_one_changed_value(tmp_path):
    path = extract_sample(tmp_path, "amrex_2d")
    command = [PROGRAM, "run", *format_overrides({**PLOTFILE, "import.path": path}), "--nodes", 3, "--data-dir",
               tmp_path / "run"]
    run_program(*command, "--steps", 1)
    data_path = path / "Level_2/Cell_D_00000"
    data_path.write_bytes(data_path.read_bytes()[:-8] + bytes(8))
    assert "the run has started from one with" in run_program(*command, "--steps", 3, expected_code=1).stderr


def test_recomputing_export_names_a_changed_file(tmp_path):
    options = ["--set", f"import.path={write_netcdf(tmp_path / 'input.nc', draw_values(16, 16))}", "--data-dir",
               tmp_path / "run"]
    run_program(PROGRAM, "run", *options, "--nodes", 3, "--keep-last", 1)
    command = [PROGRAM, "export", *options, "--step", 1, "--recompute", "--output"]
    run_program(*command, tmp_path / "first")
    write_netcdf(tmp_path / "input.nc", draw_values(16, 16, seed=2))
    assert "the run has started from one with" in run_program(*command, tmp_path / "second", expected_code=1).stderr


def test_export_of_step_0_names_a_changed_file(tmp_path):
    options = ["--set", f"import.path={write_netcdf(tmp_path / 'input.nc', draw_values(16, 16))}", "--data-dir",
               tmp_path / "run"]
    run_program(PROGRAM, "run", *options, "--nodes", 3)
    command = [PROGRAM, "export", *options, "--step", 0, "--output"]
    run_program(*command, tmp_path / "first")
    write_netcdf(tmp_path / "input.nc", draw_values(16, 16, seed=2))
    assert "the run has started from one with" in run_program(*command, tmp_path / "second", expected_code=1).stderr


def test_resume_does_not_open_the_file(tmp_path):
    path = write_netcdf(tmp_path / "input.nc", draw_values(16, 16))
    command = [PROGRAM, "run", f"--set=import.path={path}", "--nodes=3", "--data-dir", tmp_path / "run"]
    run_program(*command, "--steps=2")
    subprocess.run(["strace", "-f", "-qq", "--seccomp-bpf", "-o", tmp_path / "calls", "-e", "trace=openat", *command,
                    "--steps=4"], check=True, capture_output=True, timeout=TIMEOUT_S)
    assert "input.nc" not in (tmp_path / "calls").read_text()


def test_running_nodes_neither_lock_the_file_nor_keep_it_in_the_library(processes, tmp_path):
    path = write_netcdf(tmp_path / "input.nc", draw_values(16, 16), zlib=True)
    run = processes.start_process(PROGRAM, "run", f"--set=import.path={path}", "--nodes=3", "--keep-last=1", "--steps",
                                  ENDLESS_STEP_COUNT, "--data-dir", tmp_path / "run")
    run.wait_for_lines(1)
    netCDF4.Dataset(path, "a").close()
    pid = json.loads((tmp_path / "run/cluster.json").read_text())["nodes"][0]["pid"]

    def count_descriptors():
        return subprocess.run(["ls", "-l", f"/proc/{pid}/fd"], capture_output=True, text=True).stdout.count("input.nc")

    wait_until(lambda: count_descriptors() == 1, "the HDF5 library has closed the file and freed its cache")


@pytest.mark.parametrize("bound, expected_code", [(float(np.float32(0.1)), 0), (0.10000001, 1)])
def test_plotfile_with_single_precision_bounds_is_imported(tmp_path, bound, expected_code):
    path = extract_sample(tmp_path, "amrex_2d_float")
    lines = (path / "Header").read_text().splitlines(keepends=True)
    lines[9] = f"{bound} {bound}\n"
    (path / "Header").write_text("".join(lines))
    run_program(PROGRAM, "reference", *format_overrides({**PLOTFILE, "import.path": path, "size": 0.1}),
                expected_code=expected_code)


def test_finer_cells_along_an_unrefined_axis_are_refused(tmp_path):
    overrides = {**PLOTFILE, "import.path": extract_sample(tmp_path, "amrex_2d"), "refines_y": "false"}
    result = run_program(PROGRAM, "reference", *format_overrides(overrides), expected_code=1)
    assert "its level 1 has different values in one cell of the mesh" in result.stderr and result.stdout == ""

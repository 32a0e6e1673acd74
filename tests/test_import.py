"""Initial states from AMReX plotfiles, and from NetCDF and HDF5 arrays."""

import json
import os
import shutil
import signal
import tarfile

import h5py
import netCDF4
import numpy as np
import pytest

from cluster_harness import BINARY_DIRECTORY, REPOSITORY, run_program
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


def test_nodes_with_different_files_commit_nothing(processes, tmp_path):
    addresses = [processes.reserve_address() for _ in range(3)]
    (tmp_path / "secret").write_text("0123456789abcdef" * 4)
    (tmp_path / "secret").chmod(0o600)
    paths = [write_netcdf(tmp_path / f"{index}.nc", draw_values(16, 16, seed=index // 2)) for index in range(3)]
    nodes = [processes.start_process(
        PROGRAM, "node", "--set", f"import.path={paths[index]}", "--nodes", 3, "--listen", address,
        "--join", ",".join(addresses), "--secret-file", tmp_path / "secret", "--data-dir", tmp_path / str(index))
        for index, address in enumerate(addresses)]
    for node in nodes:
        node.wait_for_exit(1)
        assert "the run failed after step 0: the imported file has the fingerprint" in node.read_stderr()

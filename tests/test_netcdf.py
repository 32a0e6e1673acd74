"""`export --format netcdf` and the xarray datasets of the Python package."""

import itertools
import os
import subprocess

import numpy as np
import pytest
import xarray

from cluster_harness import BINARY_DIRECTORY, SMALL_WORKLOAD, TIMEOUT_S, run_nudge, run_program
import nudge
from test_disk_space import create_mount_prefix

PROGRAM = BINARY_DIRECTORY / "changing_application"
OVERRIDES = {"is_extended": True, "root_patches": 3}


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run") / "cluster"
    run_program(PROGRAM, "run", *(f"--set={key}={value}".lower() for key, value in OVERRIDES.items()), "--nodes", 3,
                "--steps", 9, "--keep-last", 2, "--data-dir", directory)
    return directory


@pytest.fixture
def client(run_directory):
    return nudge.Client(run_directory, program=PROGRAM, overrides=OVERRIDES)


def assemble_level(client, step, name, level):
    """Repeats all leaves to the finest level, and averages that. The result is indexed [component, z, y, x]."""
    patches = list(client.read_mesh_patches(step))
    finest_level = max(level, *(patch.level for patch in patches))
    layout = client.mesh_layout
    shape = [(count * cells) << finest_level for count, cells in zip(layout.root_patches, layout.patch_shape)]
    finest = np.full((len(patches[0].fields[name]), *shape), np.nan)
    for patch in patches:
        values = patch.fields[name]
        for axis in range(1, values.ndim):
            values = values.repeat(1 << (finest_level - patch.level), axis)
        cells = (slice(index * size, (index + 1) * size) for index, size in zip(patch.position, values.shape[1:]))
        finest[(slice(None), *cells)] = values
    ratio = 1 << (finest_level - level)
    split = finest.reshape(len(finest), *itertools.chain(*((size // ratio, ratio) for size in shape)))
    return np.array([values.T for values in split.mean(axis=tuple(range(2, split.ndim, 2)))])


@pytest.mark.parametrize("level", [0, 1, 2])
def test_each_level_has_the_averaged_or_repeated_leaves(client, level):
    assert {patch.level for patch in client.read_mesh_patches(9)} == {0, 1, 2}
    dataset = client.read_dataset(9, level=level)
    assert dataset["density"].dims == ("y", "x") and dataset["tracer"].dims == ("tracer_component", "y", "x")
    np.testing.assert_allclose(dataset["density"], assemble_level(client, 9, "density", level)[0], rtol=1e-14)
    np.testing.assert_allclose(dataset["tracer"], assemble_level(client, 9, "tracer", level), rtol=1e-14)
    np.testing.assert_allclose(dataset["x"], (np.arange(12 << level) + 0.5) / (12 << level), rtol=1e-14)
    assert (dataset.coords["time"], dataset.coords["step"]) == (4.5, 9)
    assert dataset["total"] == client.read_series("total")["total"][-1]


@pytest.mark.parametrize("box, x_cells, y_cells", [
    (((0.1, 0.3), (0.4, 2)), slice(4, 20), slice(14, 48)),
    (((1 / 3, 0), (2 / 3, 1 / 3 + 5e-8)), slice(16, 32), slice(0, 17)),
    (((1 / 3, 0.01), (1 / 3, 0.01)), slice(15, 17), slice(0, 1)),
])
def test_a_box_has_the_cells_that_overlap_it(client, box, x_cells, y_cells):
    expected = client.read_dataset(9, level=2).isel(x=x_cells, y=y_cells).drop_vars("tracer")
    xarray.testing.assert_identical(client.read_dataset(9, level=2, box=box, fields="density"), expected)


def test_a_3d_mesh_has_the_axes_z_y_x(tmp_path):
    options = ["--set", "mesh.dimensions=3", "--set", "mesh.patch_cells=4", "--steps", 3, "--scale", 3]
    run_nudge("run", SMALL_WORKLOAD, *options, "--nodes", 3, "--data-dir", tmp_path / "run")
    run_nudge("reference", SMALL_WORKLOAD, *options, "--export-step", 3, "--format", "netcdf", "--level", 1, "--output",
              tmp_path / "step.nc")
    with xarray.open_dataset(tmp_path / "step.nc") as dataset:
        assert dataset["state"].dims == ("state_component", "z", "y", "x")
        client = nudge.Client(tmp_path / "run", program=PROGRAM)
        np.testing.assert_allclose(dataset["state"], assemble_level(client, 3, "state", 1), rtol=1e-14)


def test_recomputed_steps_and_the_series_combine(client):
    steps = xarray.concat([client.read_dataset(step, recompute=True) for step in (0, 4, 9)], "time")
    assert steps["time"].values.tolist() == [0, 2, 4.5] and steps["tracer"].shape == (3, 3, 12, 12)
    series = client.read_series_dataset(first_step=4)
    assert series["marker"].dims == ("step", "marker_element")
    assert series["total"].sel(step=4) == steps["total"].sel(time=2) and series["total"].coords["time"][0] == 2


@pytest.mark.parametrize("options, message", [
    (["--box", "2,2,3,3"], "outside the domain"),
    (["--level", 3], "above the run's max_level"),
    (["--shard", "0/2"], "--shard needs --format raw"),
    (["--step", 2], "retention"),
    (["--output", "/dev/stdout"], "needs a regular file"),
])
def test_a_refused_export_leaves_no_file(run_directory, tmp_path, options, message):
    arguments = {"--step": 9, "--output": tmp_path / "step.nc", options[0]: options[1]}
    result = run_nudge("export", "--data-dir", run_directory, "--format", "netcdf",
                       *itertools.chain(*arguments.items()), expected_code=1)
    assert message in result.stderr
    assert list(tmp_path.iterdir()) == []


def run_export(prefix, path):
    return subprocess.run([*prefix, PROGRAM, "reference", "--set=root_patches=40", "--steps=1", "--export-step=1",
                           "--format=netcdf", "--output", path], capture_output=True, text=True, timeout=TIMEOUT_S)


@pytest.mark.parametrize("name", ["results\\step.nc", "step.nc#mode=nczarr", "c:step.nc"])
def test_the_library_does_not_interpret_the_output_path(tmp_path, name):
    (tmp_path / "results").mkdir()
    assert run_export([], tmp_path / name).returncode == 0
    assert [path.name for path in tmp_path.rglob("*") if path.is_file()] == [name]
    with xarray.open_dataset((tmp_path / name).rename(tmp_path / "step.nc")) as dataset:
        assert dataset["density"].shape == (160, 160)


@pytest.mark.parametrize("size_kib", [4, 8, 100, 200])
def test_an_export_to_a_full_disk_names_the_cause(tmp_path, size_kib):
    prefix = create_mount_prefix(tmp_path / "disk", f"-t tmpfs -o size={size_kib}k tmpfs")
    result = run_export(prefix, tmp_path / "disk/step.nc")
    assert result.returncode == 1 and "step.nc: No space left on device" in result.stderr


def test_export_and_import_need_no_file_locks(tmp_path):
    prefix = ["strace", "-f", "-o", os.devnull, "-e", "inject=flock:error=ENOLCK"]
    result = run_export([*prefix, "env", "--unset=HDF5_USE_FILE_LOCKING"], tmp_path / "first.nc")
    assert result.returncode == 0, result.stderr
    subprocess.run([*prefix, PROGRAM, "reference", "--set=root_patches=40", "--steps=1",
                    f"--set=import.path={tmp_path / 'first.nc'}"], check=True, capture_output=True)

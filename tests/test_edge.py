"""The edge example, and through it the exports and continuation of a mesh with connections and an unrefined axis."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import yt  # type: ignore

import nudge
from cluster_harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S, run_program

STEP = 7


@pytest.fixture
def input_path(tmp_path: Path) -> Path:
    subprocess.run([sys.executable, REPOSITORY / "examples/edge/create_grid.py", tmp_path / "grid.h5"], check=True)
    path = tmp_path / "input.toml"
    path.write_text(f'[mesh]\ngrid_file = "{tmp_path}/grid.h5"\nx_patch_cells = 6\nz_cells = 8\n'
                    "refinement_threshold = 0.012\n")
    return path


@pytest.mark.parametrize("options", [["--policy", "shuffle"], ["--faults", "--fault-kinds", "kill,power-loss"]])
def test_simulate_matches_the_reference(input_path: Path, options: list[str]) -> None:
    expected = run_program("edge", "reference", input_path, "--steps", STEP).stdout
    assert run_program("edge", "simulate", input_path, "--steps", STEP, "--nodes", 5, *options).stdout == expected


def test_check_mode_accepts_the_example(input_path: Path) -> None:
    # Check mode forks a process per task, which takes 25 s per step on a loaded machine.
    arguments = ["edge", "reference", input_path, "--steps", STEP]
    assert run_program(*arguments, "--check", timeout_s=4 * TIMEOUT_S).stdout == run_program(*arguments).stdout


def test_python_plotfile_and_continuation_agree(input_path: Path, tmp_path: Path) -> None:
    data = tmp_path / "data"
    run_program("edge", "run", input_path, "--steps", STEP - 1, "--nodes", 3, "--data-dir", tmp_path / "source")
    run_program("edge", "run", input_path, "--steps", STEP, "--nodes", 3, "--data-dir", data,
                "--from", tmp_path / "source")
    run_program("edge", "reference", input_path, "--steps", STEP, "--export-step", STEP, "--format", "plotfile",
                "--output", tmp_path / "plt")
    dataset = yt.load(str(tmp_path / "plt"))
    grids = {(grid.Level, *np.round(np.asarray(grid.LeftEdge), 9)): grid for grid in dataset.index.grids}
    client = nudge.Client(data, program=BINARY_DIRECTORY / "edge")
    patches = list(client.read_mesh_patches(STEP))
    assert {patch.level for patch in patches} == {0, 1}
    for patch in patches:
        assert patch.fields["state"].shape == (5, 6, 4, 8)
        assert patch.cell_size[2] == 4
        np.testing.assert_array_equal(grids[(patch.level, *np.round(patch.lower, 9))]["boxlib", "state_0"].d,
                                      patch.fields["state"][0].repeat(1 << patch.level, axis=2))
    root_sum = sum(grid["boxlib", "state_0"].d.sum() for grid in grids.values() if grid.Level == 0)
    configuration = client.get_status()["configuration"]
    [field_key] = [key for key, value in configuration.items() if key.startswith("amr.field.") and value == "state"]
    weight_block = int(configuration[field_key.replace("name", "weight_block")])
    expected_sum = 0
    for patch, raw_patch in zip(patches, client.read_patches(STEP)):
        values = patch.fields["state"][0]
        if patch.level == 1:
            # A root cell has the mean of 2 x 2 cells, with the weights that follow the block's first word.
            weights = raw_patch.blocks[weight_block].view(np.float64)[1:].reshape(4, 6).T.reshape(3, 2, 2, 2, 1)
            values = (weights * values.reshape(3, 2, 2, 2, 8)).sum(axis=(1, 3)) / weights.sum(axis=(1, 3))
        expected_sum += values.sum()
    assert root_sum == pytest.approx(expected_sum, 1e-12)
    selected = {patch.id for patch in client.read_mesh_patches(STEP, box=((0, 0, 30), (15, 0.5, 31)))}
    assert selected == {patch.id for patch in patches if patch.lower[0] < 14.9 and patch.lower[1] < 0.49}


def test_a_grid_file_of_another_format_is_refused(input_path: Path, tmp_path: Path) -> None:
    (tmp_path / "grid.h5").write_text("text")
    assert "must have the HDF5 format" in run_program("edge", "reference", input_path, expected_code=1).stderr

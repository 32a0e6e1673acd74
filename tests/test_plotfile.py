"""Reads plotfiles back with yt and VTK, and compares them bit for bit with the raw export."""

import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pytest
import yt  # type: ignore
from vtkmodules.util.numpy_support import vtk_to_numpy  # type: ignore
from vtkmodules.vtkIOAMR import vtkAMReXGridReader  # type: ignore

import nudge
from cluster_harness import BINARY_DIRECTORY, TIMEOUT_S, get_status, run_program

STEP = 5
PATCH_CELLS = 6

# Values by variable and cell, keyed by the level and the position in patches.
Grids = dict[tuple[int, tuple[int, ...]], npt.NDArray[np.float64]]


@dataclass(frozen=True)
class Case:
    program: str
    input_text: str
    dimension_count: int
    domain_size: float
    root_side: int
    variables: list[str]


CASES = {
    "blob": Case(
        "blob", f"[mesh]\nroot_patches = 5\npatch_cells = {PATCH_CELLS}\n", 2, 20, 5,
        ["state_0", "state_1", "potential", *(f"guess_correction_{number}" for number in range(1, 5))],
    ),
    "stencil_3d": Case(
        "nudge",
        f"[mesh]\ndimensions = 3\npatches_per_node = 27\npatch_cells = {PATCH_CELLS}\nfields = 2\n"
        "[cost]\nmin_ms = 0.001\nmax_ms = 0.001\n[[flares]]\narea_fraction = 0.02\ncount = 1\nrefine_levels = 2\n",
        3, 1, 3, ["state_0", "state_1"],
    ),
}


@dataclass(frozen=True)
class Export:
    case: Case
    directory: Path
    leaves: Grids


def read_leaves(raw_path: Path, layout: nudge.MeshLayout) -> Grids:
    with raw_path.open("rb") as stream:
        return {
            (patch.level, patch.position): np.array(
                [component.ravel(order="F") for field in patch.fields.values() for component in field])
            for patch in map(layout.decode_patch, nudge.read_raw_export(stream))
        }


@pytest.fixture(scope="module", params=CASES)
def export(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Export:
    """The plotfile comes from a stopped cluster, and the expected values from the reference."""
    case = CASES[request.param]
    directory = tmp_path_factory.mktemp("plotfile")
    (directory / "input.toml").write_text(case.input_text)
    workload = f"input.toml --steps {STEP} --scale 1"
    for arguments in (
        f"reference {workload} --export-step {STEP} --output step.raw",
        f"run {workload} --nodes 3 --data-dir data",
        f"export --data-dir data --step {STEP} --format plotfile --output plt",
    ):
        subprocess.run([BINARY_DIRECTORY / case.program, *arguments.split()], cwd=directory, check=True,
                       timeout=TIMEOUT_S)
    layout = nudge.MeshLayout(get_status("--data-dir", directory / "data")["configuration"])
    return Export(case, directory / "plt", read_leaves(directory / "step.raw", layout))


def check_grids(grids: Grids, export: Export) -> None:
    assert {level for level, _ in export.leaves} == {0, 1, 2}
    for key, values in export.leaves.items():
        assert grids[key].tobytes() == values.tobytes(), key
    roots = [values for (level, _), values in grids.items() if level == 0]
    assert len(roots) == export.case.root_side ** export.case.dimension_count
    integrals = [
        values.sum(axis=1) / 2 ** (level * export.case.dimension_count) for (level, _), values in export.leaves.items()
    ]
    np.testing.assert_allclose(np.sum(roots, axis=(0, 2)), np.sum(integrals, axis=0), rtol=1e-12, atol=1e-12)


def find_position(case: Case, level: int, lower_corner: npt.ArrayLike) -> tuple[int, ...]:
    position = np.asarray(lower_corner)[:case.dimension_count] / case.domain_size * (case.root_side << level)
    np.testing.assert_allclose(position, np.rint(position), atol=1e-9)
    return tuple(np.rint(position).astype(int))


def test_yt_reads_the_exact_values(export: Export) -> None:
    dataset = yt.load(str(export.directory))
    grids = {
        (grid.Level, find_position(export.case, grid.Level, grid.LeftEdge)): np.array(
            [np.asarray(grid["boxlib", name]).ravel(order="F") for name in export.case.variables]
        )
        for grid in dataset.index.grids
    }
    check_grids(grids, export)
    leaf_cells = dataset.all_data()["boxlib", export.case.variables[0]]
    assert leaf_cells.size == len(export.leaves) * PATCH_CELLS ** export.case.dimension_count
    # The blob has a scalar named "time", which has advanced by three steps of max_dt after two setup steps.
    assert float(dataset.current_time) == pytest.approx(0.3 if export.case.program == "blob" else STEP)


def test_vtk_reads_the_exact_values(export: Export) -> None:
    reader = vtkAMReXGridReader()
    reader.SetFileName(str(export.directory))
    reader.UpdateInformation()
    reader.SetMaxLevel(2)
    reader.GetCellDataArraySelection().EnableAllArrays()
    reader.Update()
    hierarchy = reader.GetOutput()
    grids = {}
    for level in range(hierarchy.GetNumberOfLevels()):
        for index in range(hierarchy.GetNumberOfDataSets(level)):
            grid = hierarchy.GetDataSet(level, index)
            grids[level, find_position(export.case, level, grid.GetOrigin())] = np.array(
                [vtk_to_numpy(grid.GetCellData().GetArray(name)) for name in export.case.variables]
            )
    check_grids(grids, export)


def test_an_existing_directory_is_not_replaced(tmp_path: Path) -> None:
    (tmp_path / "notes").write_text("keep")
    assert "already exists" in run_program("heat", "reference", "--steps", 1, "--export-step", 1, "--format",
                                           "plotfile", "--output", tmp_path, expected_code=1).stderr
    assert (tmp_path / "notes").read_text() == "keep"

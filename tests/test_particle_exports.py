"""Python and plotfiles give every kind of particle attribute, in 2D and 3D and for parts of a step."""

from pathlib import Path

import numpy as np
import pytest
import yt  # type: ignore

import nudge
from cluster_harness import BINARY_DIRECTORY, run_program

PROGRAM = "tracer_application"
STEP = 4


@pytest.fixture(scope="module", params=[2, 3])
def directory(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("tracers")
    (path / "input.toml").write_text(f"dimension_count = {request.param}\n")
    run_program(PROGRAM, "run", path / "input.toml", "--nodes", 3, "--steps", STEP, "--data-dir", path / "run")
    return path


def read_tracers(directory: Path) -> np.ndarray:
    patches = list(nudge.Client(directory / "run", program=BINARY_DIRECTORY / PROGRAM).read_mesh_patches(STEP))
    assert all(patch.particles["empty"].size == 0 for patch in patches)
    assert len({patch.level for patch in patches}) > 1
    return np.sort(np.concatenate([patch.particles["tracers"] for patch in patches]), order="id")


def load_plotfile(directory: Path, output: Path, *options: str) -> dict[str, np.ndarray]:
    """Returns the variables of the tracers, in the order of their ids."""
    run_program(PROGRAM, "export", "--data-dir", directory / "run", "--step", STEP, "--format", "plotfile", "--output",
                output, *options)
    dataset = yt.load(str(output))
    data = dataset.all_data()
    order = np.argsort(data["tracers", "particle_id"].d)
    return {name.removeprefix("particle_"): data[kind, name].d[order] for kind, name in dataset.field_list
            if kind == "tracers"}


def test_python_gives_the_named_members_with_their_types(directory: Path) -> None:
    tracers = read_tracers(directory)
    assert tracers.dtype.names == ("position", "id", "is_marked", "weight", "cell", "charge")
    assert len(set(tracers["id"])) == len(tracers) in (8 ** 2, 8 ** 3)
    np.testing.assert_array_equal(tracers["is_marked"], tracers["cell"][:, 0] == 1)
    np.testing.assert_array_equal(tracers["weight"], 0.25 * (tracers["cell"][:, 1] - 1000))
    np.testing.assert_array_equal(tracers["charge"], np.where(tracers["cell"][:, 1] % 2 == 0, -1, 1))


@pytest.mark.parametrize("options", [[], ["--level", "0"], ["--field", "tracers"]])
def test_a_plotfile_has_the_values_of_python(directory: Path, tmp_path: Path, options: list[str]) -> None:
    tracers, variables = read_tracers(directory), load_plotfile(directory, tmp_path / "plt", *options)
    for name in ("id", "is_marked", "weight", "charge"):
        np.testing.assert_array_equal(variables[name], tracers[name])
    for axis, name in enumerate(["x", "y", "2" if "position_2" in variables else "z"]):
        np.testing.assert_array_equal(variables[f"position_{name}"], tracers["position"][:, axis])
        np.testing.assert_array_equal(variables[f"cell_{axis}"], tracers["cell"][:, axis])


def test_a_box_has_all_particles_within_it(directory: Path, tmp_path: Path) -> None:
    tracers = read_tracers(directory)
    box = "0.1,2,1,3" if len(tracers) == 8 ** 2 else "0.1,2,0,1,3,4"
    ids = set(load_plotfile(directory, tmp_path / "plt", "--box", box)["id"])
    assert set(tracers["id"][tracers["position"][:, 0] > 0.1]) <= ids < set(tracers["id"])

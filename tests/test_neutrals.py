"""The particles of examples/neutrals conserve mass, reach Python and plotfiles, and continue with --from."""

import math
from pathlib import Path

import numpy as np
import pytest
import yt  # type: ignore

import nudge
from cluster_harness import BINARY_DIRECTORY, run_program

STEP_COUNT = 60
INITIAL_MASS = 1.01
PUFF_MASS_PER_STEP = 1e-3


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("neutrals")
    (path / "input.toml").write_text("particles_per_task = 500\n[mesh]\npatch_cells = 8\n")
    run_program("neutrals", "run", path / "input.toml", "--nodes", 3, "--steps", STEP_COUNT, "--data-dir", path / "run")
    return path


@pytest.fixture(scope="module")
def client(directory: Path) -> nudge.Client:
    return nudge.Client(directory / "run", program=BINARY_DIRECTORY / "neutrals")


def test_mass_is_conserved_on_a_refining_mesh(client: nudge.Client) -> None:
    series = client.read_series()
    expected = INITIAL_MASS + PUFF_MASS_PER_STEP * series["step"]
    np.testing.assert_allclose(series["ion_mass"] + series["neutral_mass"], expected, rtol=1e-13, atol=0)
    patches = list(client.read_mesh_patches(STEP_COUNT))
    assert {patch.level for patch in patches} == {0, 1, 2}
    mass = math.fsum(patch.particles["neutrals"]["mass"].sum() + patch.fields["ions"].sum() * math.prod(patch.cell_size)
                     for patch in patches)
    assert mass == pytest.approx(expected[-1], rel=1e-13, abs=0)


@pytest.mark.parametrize("options", [[], ["--level", "1"]])
def test_a_plotfile_has_the_particles(client: nudge.Client, directory: Path, tmp_path: Path,
                                      options: list[str]) -> None:
    expected = np.concatenate([patch.particles["neutrals"]
                               for patch in client.read_mesh_patches(STEP_COUNT, fields=["neutrals"])])
    expected = expected[np.argsort(expected["id"])]
    run_program("neutrals", "export", "--data-dir", directory / "run", "--step", STEP_COUNT, "--format", "plotfile",
                "--output", tmp_path / "plt", *options)
    dataset = yt.load(str(tmp_path / "plt"))
    data = dataset.all_data()
    order = np.argsort(data["neutrals", "particle_id"].d)
    for name, values in {"id": expected["id"], "position_y": expected["position"][:, 1],
                         "velocity_0": expected["velocity"][:, 0], "mass": expected["mass"]}.items():
        np.testing.assert_array_equal(data["neutrals", f"particle_{name}"].d[order], values)


def test_a_continued_run_has_the_same_digests(directory: Path) -> None:
    arguments = ["reference", directory / "input.toml", "--steps", STEP_COUNT]
    continued = run_program("neutrals", *arguments, "--from", directory / "run", "--from-step", 30).stdout
    assert continued.splitlines()[-30:] == run_program("neutrals", *arguments).stdout.splitlines()[-30:]

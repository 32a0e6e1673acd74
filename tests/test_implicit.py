"""examples/implicit converges to its manufactured solution, with steps far beyond the explicit limit."""

from pathlib import Path

import nudge
from cluster_harness import BINARY_DIRECTORY, run_program

MAX_CONDUCTIVITY = 3 ** 2.5


def measure_error(directory: Path, patch_cells: int) -> float:
    """Returns the largest error over the run."""
    directory.mkdir()
    (directory / "input.toml").write_text(f"[mesh]\nroot_patches = 2\npatch_cells = {patch_cells}\n")
    run_program("implicit", "run", directory / "input.toml", "--nodes", 3, "--steps", 16,
                "--data-dir", directory / "run")
    series = nudge.Client(directory / "run", program=BINARY_DIRECTORY / "implicit").read_series(first_step=2)
    explicit_dt = (1 / (4 * patch_cells)) ** 2 / (4 * MAX_CONDUCTIVITY)
    assert series["dt"][-1] > 1000 * explicit_dt
    assert series["counts"][-1][3] < 100
    return float(series["error"].max())


def test_the_error_is_of_second_order_in_the_cell_size(tmp_path: Path) -> None:
    coarse_error, fine_error = (measure_error(tmp_path / str(count), count) for count in (16, 32))
    assert fine_error < 5e-3
    assert 3.3 < coarse_error / fine_error < 4.8


def test_simulate_matches_the_reference_under_faults(tmp_path: Path) -> None:
    (tmp_path / "input.toml").write_text("tolerance = 1e-2\n[mesh]\nroot_patches = 2\npatch_cells = 4\n")
    arguments = [tmp_path / "input.toml", "--steps", 4]
    faults = ["--faults", "--fault-kinds", "kill,power-loss"]
    actual = run_program("implicit", "simulate", *arguments, "--nodes", 5, *faults)
    assert actual.stdout == run_program("implicit", "reference", *arguments).stdout

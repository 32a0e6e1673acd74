"""The mesh examples give the reference's digests under stealing and kills."""

import json
import os
import platform
import re
import shlex
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
import yt  # type: ignore

from cluster_harness import BINARY_DIRECTORY, ENDLESS_STEP_COUNT, REPOSITORY, TIMEOUT_S, ProcessGroup, run_program

SMALL_INPUTS = {
    "heat": None,
    "cylinder": None,
    "fortran_wave": "cells = 16\npatch_cells = 4\n",
    "blob": "[mesh]\nroot_patches = 3\npatch_cells = 4\nmax_level = 1\n[solver]\ntolerance = 1e-2\n",
    "neutrals": "particles_per_task = 100\n[mesh]\nroot_patches = 3\npatch_cells = 4\n"
                "[puff]\nparticles_per_step = 20\n",
    "shock_tube": "[mesh]\nroot_patches = 6\npatch_cells = 8\n",
}


@pytest.fixture(params=SMALL_INPUTS)
def example(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture
def input_arguments(example: str, tmp_path: Path) -> list[Path]:
    text = SMALL_INPUTS[example]
    if text is None:
        return []
    (tmp_path / "input.toml").write_text(text)
    return [tmp_path / "input.toml"]


@pytest.mark.parametrize("options", [["--policy", "shuffle"], ["--faults", "--fault-kinds", "kill,power-loss"]])
def test_simulate_matches_the_reference(example: str, input_arguments: list[Path], options: list[str]) -> None:
    expected = run_program(example, "reference", *input_arguments, "--steps", 12).stdout
    actual = run_program(example, "simulate", *input_arguments, "--steps", 12, "--nodes", 5, "--workers", 2, *options)
    assert actual.stdout == expected


def test_check_mode_accepts_the_example(example: str, input_arguments: list[Path]) -> None:
    # Check mode forks a process per task, which takes up to 10 s per step on a loaded machine.
    arguments = [example, "reference", *input_arguments, "--steps", 12]
    assert run_program(*arguments, "--check", timeout_s=4 * TIMEOUT_S).stdout == run_program(*arguments).stdout


def test_run_matches_the_reference_while_nodes_are_killed(example: str, input_arguments: list[Path],
                                                          processes: ProcessGroup, data_directory: Path) -> None:
    run = processes.start_process(BINARY_DIRECTORY / example, "run", *input_arguments, "--nodes", 5, "--data-dir",
                                  data_directory, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2)
    for index in (1, 3):
        run.wait_for_more_lines(5)
        os.kill(json.loads((data_directory / "cluster.json").read_text())["nodes"][index]["pid"], signal.SIGKILL)
    run.wait_for_more_lines(20)
    lines = run.read_lines()
    assert run_program(example, "reference", *input_arguments, "--steps", len(lines)).stdout.splitlines() == lines


def test_heat_matches_the_spreading_gaussian(tmp_path: Path) -> None:
    step_count, setup_step_count = 1002, 2
    run_program("heat", "reference", "--steps", step_count, "--export-step", step_count, "--format", "plotfile",
                "--output", tmp_path / "plt")
    dataset = yt.load(str(tmp_path / "plt"))
    cells = dataset.all_data()
    x, y = (np.asarray(cells["index", axis]) - 0.5 for axis in "xy")
    spread = 0.002 + 4 * (step_count - setup_step_count) * 0.2 / 512**2
    expected = 0.002 / spread * np.exp(-(x * x + y * y) / spread)
    np.testing.assert_allclose(np.asarray(cells["boxlib", "temperature"]), expected, atol=2e-4)


@pytest.mark.parametrize("name, step_count, radius_exponent", [("heat", 4000, 0), ("cylinder", 1000, 1)])
def test_heat_is_conserved(name: str, step_count: int, radius_exponent: int, tmp_path: Path) -> None:
    def integrate_heat(step: int) -> tuple[float, int]:
        output = tmp_path / f"plt{step}"
        run_program(name, "reference", "--steps", step, "--export-step", step, "--format", "plotfile",
                    "--output", output)
        dataset = yt.load(str(output))
        cells = dataset.all_data()
        weights = np.asarray(cells["index", "dx"])**2 * np.asarray(cells["index", "x"])**radius_exponent
        return float(np.sum(np.asarray(cells["boxlib", "temperature"]) * weights)), len(weights)

    (initial_heat, initial_cell_count), (final_heat, final_cell_count) = integrate_heat(2), integrate_heat(step_count)
    assert final_cell_count != initial_cell_count
    assert abs(final_heat / initial_heat - 1) < 1e-12


@pytest.mark.parametrize("name", ["blob", "shock_tube"])
def test_the_shipped_input_file_holds_the_defaults(name: str) -> None:
    input_path = REPOSITORY / "examples" / name / f"{name}.toml"
    assert run_program(name, "reference", input_path, "--steps", 3).stdout == run_program(
        name, "reference", "--steps", 3).stdout


def test_index_checks_change_no_result() -> None:
    arguments = ("reference", "--steps", 12)
    assert run_program("heat_unchecked", *arguments).stdout == run_program("heat", *arguments).stdout


def test_fortran_wave_matches_the_standing_wave(tmp_path: Path) -> None:
    (tmp_path / "input.toml").write_text("cells = 32\npatch_cells = 8\n")
    run_program("fortran_wave", "reference", tmp_path / "input.toml", "--steps", 30, "--export-step", 30, "--format",
                "plotfile", "--output", tmp_path / "plt")
    dataset = yt.load(str(tmp_path / "plt"))  # Its regions hold only a weak reference to it.
    cells = dataset.all_data()
    mode = np.prod([np.sin(2 * np.pi * np.asarray(cells["index", axis])) for axis in "xyz"], axis=0)
    phase = 2 * np.arcsin(0.5 * np.sqrt(3) * np.sin(np.pi / 32))  # Per step of the discrete scheme.
    expected = mode * np.cos(30.5 * phase) / np.cos(0.5 * phase)
    np.testing.assert_allclose(np.asarray(cells["boxlib", "height"]), expected, atol=1e-12)


def compile_kernels(target: str, source: Path, object_path: Path) -> str:
    """Compiles `source` with the options of `target`, and returns the report of the vectorizer."""
    commands = json.loads((BINARY_DIRECTORY.parent / "compile_commands.json").read_text())
    command = next(entry["command"] for entry in commands if f"/{target}.dir/" in entry["command"])
    arguments = shlex.split(command.partition(" -o ")[0])
    if platform.machine() == "x86_64":
        arguments.append("-march=x86-64-v3")
    return subprocess.run([*arguments, "--param=vect-epilogues-nomask=0", "-fopt-info-vec-optimized", "-c", source,
                           "-o", object_path], check=True, capture_output=True, text=True).stderr


@pytest.mark.parametrize("name, min_loop_count", [("nudge_heat", 2), ("nudge_flux_euler", 8), ("nudge_euler", 8)])
def test_checked_loops_vectorize(name: str, min_loop_count: int, tmp_path: Path) -> None:
    report = compile_kernels(name, REPOSITORY / "benchmarks" / "mesh_peers" / f"{name}.cpp", tmp_path / "kernels.o")
    assert len(re.findall(r"mesh_loops\.h.*loop vectorized", report)) >= min_loop_count, report


def test_flux_functions_are_inlined_with_their_loops_under_march(tmp_path: Path) -> None:
    compile_kernels("nudge_flux_euler", REPOSITORY / "benchmarks" / "mesh_peers" / "nudge_flux_euler.cpp",
                    tmp_path / "kernels.o")
    symbols = subprocess.run(["nm", "--demangle", tmp_path / "kernels.o"], check=True, capture_output=True, text=True)
    assert "add_flux_update" in symbols.stdout and "Region::for_each_face" not in symbols.stdout


STENCIL_CLASS_KERNEL = """
#include <nudge/mesh.h>
using namespace nudge::mesh;

struct Face {
  Face(const Index& index, int face_axis) : upper(index), lower(shift_index(index, face_axis, -1)), axis(face_axis) {}
  double get_mean(const InputView& u, int component) const { return u(lower, component) + u(upper, component); }
  double get_outer_difference(const InputView& u, int component) const {
    return u(shift_index(upper, axis, 1), component) - u(shift_index(lower, axis, -1), component);
  }
  Index upper, lower;
  int axis;
};

void compute_flux(Region& region, const InputView& u, const OutputView& flux) {
  region.for_each_face(1, [&](const Index& index) {
    const Face face(index, 1);
    const auto set_flux = [&](int component, double value) {
      flux(index, component) = value + face.get_outer_difference(u, component);
    };
    set_flux(0, face.get_mean(u, 1));
    set_flux(1, face.get_mean(u, 2));
    set_flux(2, face.get_mean(u, 0));
  });
}
"""


def test_loop_with_a_stencil_class_vectorizes(tmp_path: Path) -> None:
    (tmp_path / "kernel.cpp").write_text(STENCIL_CLASS_KERNEL)
    report = compile_kernels("nudge_heat", tmp_path / "kernel.cpp", tmp_path / "kernel.o")
    assert re.search(r"mesh_loops\.h.*loop vectorized", report), report


def test_an_unknown_key_is_refused(tmp_path: Path) -> None:
    (tmp_path / "input.toml").write_text("[blob]\nradus = 2\n")
    stderr = run_program("blob", "reference", tmp_path / "input.toml", expected_code=1).stderr
    assert "line 2: unknown key blob.radus" in stderr

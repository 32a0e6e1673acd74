"""The example with its own mesh and Fortran kernels: its physics, and its bit identity under stealing and kills."""

import json
import os
import signal
import struct
from pathlib import Path

import numpy
import pytest

from cluster_harness import BINARY_DIRECTORY, ENDLESS_STEP_COUNT, EXIT_RESUMABLE, REPOSITORY, ProcessGroup, run_program

PROGRAM = BINARY_DIRECTORY / "particles"
WORKLOAD = REPOSITORY / "examples/particles/particles.toml"
PATCH_COUNT = 24
PATCH_CELLS = 16


def run_particles(subcommand: str, *arguments: object) -> list[str]:
    return run_program(PROGRAM, subcommand, WORKLOAD, *arguments).stdout.splitlines()


def read_patches(path: Path) -> list[tuple[numpy.ndarray, numpy.ndarray]]:
    """Returns the density and the atoms of each patch of a raw export."""
    patches = []
    with path.open("rb") as file:
        while header := file.read(24):
            _, descriptor_size, block_count = struct.unpack("<3Q", header)
            assert descriptor_size == 0
            sizes = [*struct.unpack(f"<{block_count}Q", file.read(8 * block_count)), 0]
            density, atoms = (numpy.frombuffer(file.read(size)) for size in sizes[:2])
            patches.append((density, atoms.reshape(-1, 3)))
    return patches


def test_atoms_cross_patches_and_mass_is_conserved(tmp_path: Path) -> None:
    run_particles("reference", "--export-step", 200, "--output", tmp_path / "step")
    patches = read_patches(tmp_path / "step")
    faces = (4 ** numpy.linspace(0, 1, PATCH_COUNT * PATCH_CELLS + 1) - 1) / 3
    plasma_mass = numpy.concatenate([density for density, _ in patches]) @ numpy.diff(faces)
    atom_mass = sum(atoms[:, 2].sum() for _, atoms in patches)
    assert atom_mass > 1e-4
    assert plasma_mass + atom_mass == pytest.approx(1, abs=1e-13)

    # Atoms start at the wall, so those of every other patch have crossed into it.
    edges = [*faces[:-1:PATCH_CELLS], numpy.inf]
    for (_, atoms), lower, upper in zip(patches, edges, edges[1:]):
        assert len(atoms) > 0 and lower <= atoms[:, 0].min() and atoms[:, 0].max() < upper


def test_concurrent_fortran_calls_are_deterministic() -> None:
    lines = run_particles("reference", "--steps", 60, "--threads", 4)
    assert lines == run_particles("reference", "--steps", 60, "--check")


@pytest.mark.parametrize("policy", ["tiles", "shuffle"])
def test_simulated_faults_do_not_change_the_output(policy: str) -> None:
    lines = run_particles("simulate", "--steps", 30, "--nodes", 6, "--policy", policy, "--seed", 1, "--faults")
    assert lines == run_particles("reference", "--steps", 30)


def test_stealing_and_kills_do_not_change_the_output(processes: ProcessGroup, data_directory: Path) -> None:
    run = processes.start_process(PROGRAM, "run", WORKLOAD, "--steps", ENDLESS_STEP_COUNT, "--nodes", 5, "--workers", 2,
                                  "--policy", "shuffle", "--keep-last", 2, "--data-dir", data_directory)
    run.wait_for_lines(10)
    for node in json.loads((data_directory / "cluster.json").read_text())["nodes"][:2]:
        os.kill(node["pid"], signal.SIGKILL)
    run.wait_for_more_lines(50)
    run.process.terminate()
    lines = run.wait_for_exit(EXIT_RESUMABLE)
    assert lines == run_particles("reference", "--steps", len(lines))

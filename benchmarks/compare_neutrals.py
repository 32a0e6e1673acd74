#!/usr/bin/env python3
"""Times examples/neutrals on one level against AMReX, alternately. See docs/reference/benchmarks.md."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path


@dataclass
class Case:
    cells: int = 256
    patch_cells: int = 32
    particles_per_cell: int = 0
    particles_per_step: int = 0
    steps: int = 100
    dt: float = 1e-4
    balance_interval: int = 0


CASES = {
    "even": Case(particles_per_cell=16),
    "even_small": Case(cells=128, patch_cells=16, particles_per_cell=4, steps=400),
    "even_large": Case(cells=512, particles_per_cell=32, steps=30),
    "clustered": Case(particles_per_step=10_000, balance_interval=10),
    "plume": Case(particles_per_cell=2, particles_per_step=30_000, dt=2e-3, steps=60, balance_interval=10),
}


def run_command(argv: list[object], directory: str) -> str:
    return subprocess.run(list(map(str, argv)), cwd=directory, check=True, capture_output=True, text=True).stdout


def time_nudge(options: argparse.Namespace, case: Case, program: Path, directory: str) -> float:
    Path(directory, "input.toml").write_text(
        f"dt = {case.dt}\nmax_patch_crossings = {options.max_patch_crossings}\n"
        f"gas.particles_per_cell = {case.particles_per_cell}\npuff.particles_per_step = {case.particles_per_step}\n"
        f"[mesh]\nroot_patches = {case.cells // case.patch_cells}\npatch_cells = {case.patch_cells}\nmax_level = 0\n")
    run_command([program, "run", "input.toml", "--nodes", options.cores // options.workers, "--workers",
                 options.workers, "--pin", "--steps", case.steps, "--commit-interval",
                 options.commit_interval or case.steps, "--keep-last", 2, "--data-dir", "data", "--report",
                 "report.json"], directory)
    return json.loads(Path(directory, "report.json").read_text())["wall_s"]


def time_amrex(options: argparse.Namespace, case: Case, directory: str) -> float:
    processors = ",".join(map(str, sorted(os.sched_getaffinity(0))))
    output = run_command(["mpirun", "--allow-run-as-root", "--cpu-list", processors, "--bind-to", "cpu-list:ordered",
                          "-n", options.cores, options.amrex,
                          *(f"{name}={value}" for name, value in vars(case).items())], directory)
    result = next(json.loads(line) for line in output.splitlines() if line.startswith("{"))
    expected_mass = (1.01 if case.particles_per_cell else 1) + (case.dt * case.steps if case.particles_per_step else 0)
    if abs(result["mass"] - expected_mass) > 1e-9:
        raise SystemExit(f"AMReX has the mass {result['mass']}, not {expected_mass}")
    return result["wall_s"]


def compare_case(options: argparse.Namespace, name: str, case: Case) -> None:
    times: dict[Path, list[float]] = {program: [] for program in [*options.programs, options.amrex] if program.exists()}
    for _ in range(options.repeats):
        for program, samples in times.items():
            with tempfile.TemporaryDirectory(dir=options.scratch_dir) as directory:
                samples.append(time_amrex(options, case, directory) if program == options.amrex else
                               time_nudge(options, case, program, directory))
    for program, samples in times.items():
        print(f"{name}: {statistics.median(samples):.3f} s ({min(samples):.3f} to {max(samples):.3f}) {program}",
              flush=True)


def main() -> None:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=resolve_path, nargs="+", default=[resolve_path("build/bin/neutrals")])
    parser.add_argument("--amrex", type=resolve_path, default="build/bin/amrex_neutrals")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--cores", type=int, default=12)
    parser.add_argument("--workers", type=int, default=4, help="per Nudge node")
    parser.add_argument("--commit-interval", type=int, help="by default, Nudge commits only the last step")
    parser.add_argument("--max-patch-crossings", type=int, default=2, help="0 for no limit, which AMReX always has")
    parser.add_argument("--scratch-dir", default="/dev/shm", help="where the data directories are created")
    parser.add_argument("--steps", type=int, help="replaces the step count of each case")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for name in options.cases:
        compare_case(options, name, replace(CASES[name], steps=options.steps or CASES[name].steps))


if __name__ == "__main__":
    main()

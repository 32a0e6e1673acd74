#!/usr/bin/env python3
"""Times the programs of mesh_peers/ against AMReX, alternately. See docs/benchmarks.md."""

import argparse
import json
import statistics
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

REFINED = "refined = true\ncells = 96\npatch_cells = 16\n"


@dataclass
class Case:
    step_count: int
    nudge_programs: list[str]
    nudge_input: str
    amrex_commands: list[str] = field(default_factory=list)
    commit_interval: int = 100


CASES = {
    "heat32": Case(500, ["nudge_heat"], "patch_cells = 32",
                   ["amrex_explicit", "amrex_tuned box_x=256 box_y=64 box_z=64"]),
    "heat16": Case(300, ["nudge_heat"], "patch_cells = 16", ["amrex_explicit patch_cells=16"]),
    "euler": Case(100, ["nudge_flux_euler", "nudge_euler"], "patch_cells = 32",
                  ["amrex_explicit problem=euler",
                   "amrex_tuned problem=euler box_x=64 box_y=64 box_z=64 tile_y=8 tile_z=8"]),
    "refined": Case(30, ["nudge_flux_euler", "nudge_euler"], REFINED, ["amrex_refined"]),
    "stored": Case(10, ["nudge_flux_euler"], "patch_cells = 32",
                   ["amrex_explicit problem=euler checkpoint=. copies=3"], commit_interval=1),
    "stiff": Case(18, ["nudge_flux_euler"], REFINED + "stiff = true",
                  [f"amrex_refined stiff=1 balance={method}" for method in ("knapsack", "sfc")]),
}


def run_command(argv: list[object], directory: str) -> str:
    return subprocess.run(list(map(str, argv)), cwd=directory, check=True, capture_output=True, text=True).stdout


def time_nudge(options: argparse.Namespace, case: Case, program: str, directory: str) -> float:
    Path(directory, "input.toml").write_text(case.nudge_input)
    run_command([options.binaries / program, "run", "input.toml", "--nodes", options.cores // options.workers,
                 "--workers", options.workers, "--pin", "--steps", case.step_count, "--commit-interval",
                 case.commit_interval, "--keep-last", 2, "--data-dir", "data", "--report", "report.json"], directory)
    return json.loads(Path(directory, "report.json").read_text())["wall_s"]


def time_amrex(options: argparse.Namespace, case: Case, command: str, directory: str) -> float:
    program, *arguments = command.split()
    output = run_command(["mpirun", "--allow-run-as-root", "--bind-to", "core", "-n", options.cores,
                          options.binaries / program, *arguments, f"steps={case.step_count}"], directory)
    return next(json.loads(line)["wall_s"] for line in output.splitlines() if line.startswith("{"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=lambda text: Path(text).resolve(), default="build/bin")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--workers", type=int, default=1, help="per Nudge node")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for name in options.cases:
        case = CASES[name]
        timers = dict.fromkeys(case.nudge_programs, time_nudge)
        times: dict[str, list[float]] = {command: [] for command in case.nudge_programs + case.amrex_commands
                                         if (options.binaries / command.split()[0]).exists()}
        for _ in range(options.repeats):
            for command, samples in times.items():
                with tempfile.TemporaryDirectory(dir=options.binaries) as directory:
                    samples.append(timers.get(command, time_amrex)(options, case, command, directory))
        for command, samples in times.items():
            print(f"{name}: {statistics.median(samples):.2f} s ({min(samples):.2f} to {max(samples):.2f}) {command}",
                  flush=True)


if __name__ == "__main__":
    main()

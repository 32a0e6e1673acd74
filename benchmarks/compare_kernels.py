#!/usr/bin/env python3
"""Times mesh_peers/ against AMReX, alternately, and compares the answers. See docs/reference/benchmarks.md."""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

REFINED = "refined = true\ncells = 96\npatch_cells = 16\n"
# On refined meshes the two libraries add the flux corrections in different orders.
ROUND_OFF = 1e-12


@dataclass
class Case:
    step_count: int
    nudge_programs: list[str]
    nudge_input: str
    amrex_commands: list[str] = field(default_factory=list)
    commit_interval: int = 100
    max_difference: float = 0


CASES = {
    "heat32": Case(500, ["nudge_heat"], "patch_cells = 32",
                   ["amrex_explicit", "amrex_tuned box_x=256 box_y=64 box_z=64"]),
    "heat16": Case(300, ["nudge_heat"], "patch_cells = 16", ["amrex_explicit patch_cells=16"]),
    "euler": Case(100, ["nudge_flux_euler", "nudge_euler"], "patch_cells = 32",
                  ["amrex_explicit problem=euler",
                   "amrex_tuned problem=euler box_x=64 box_y=64 box_z=64 tile_y=8 tile_z=8"]),
    "refined": Case(30, ["nudge_flux_euler", "nudge_euler"], REFINED, ["amrex_refined"], max_difference=ROUND_OFF),
    "stored": Case(10, ["nudge_flux_euler"], "patch_cells = 32",
                   ["amrex_explicit problem=euler checkpoint=. copies=3"], commit_interval=1),
    "stiff": Case(18, ["nudge_flux_euler"], REFINED + "stiff = true",
                  [f"amrex_refined stiff=1 balance={method}" for method in ("knapsack", "sfc")],
                  max_difference=ROUND_OFF),
}


def run_command(argv: list[object], directory: str) -> str:
    return subprocess.run(list(map(str, argv)), cwd=directory, check=True, capture_output=True, text=True).stdout


def time_nudge(options: argparse.Namespace, case: Case, command: str, directory: str, plotfile: Path) -> float:
    """Also exports the last step to `plotfile`."""
    program, _, worker_count = command.split()
    Path(directory, "input.toml").write_text(case.nudge_input)
    run_command([options.binaries / program, "run", "input.toml", "--nodes", options.cores // int(worker_count),
                 "--workers", worker_count, "--pin", "--steps", case.step_count, "--commit-interval",
                 case.commit_interval, "--keep-last", 2, "--data-dir", "data", "--report", "report.json"], directory)
    run_command([options.binaries / program, "export", "--data-dir", "data", "--step", case.step_count, "--format",
                 "plotfile", "--output", plotfile], directory)
    return json.loads(Path(directory, "report.json").read_text())["wall_s"]


def time_amrex(options: argparse.Namespace, case: Case, command: str, directory: str,
               plotfiles: list[Path]) -> tuple[float, float]:
    """Returns the time, and the largest difference of any cell from its value in `plotfiles`."""
    program, *arguments = command.split()
    processors = ",".join(map(str, sorted(os.sched_getaffinity(0))))
    output = run_command(["mpirun", "--allow-run-as-root", "--cpu-list", processors, "--bind-to", "cpu-list:ordered",
                          "-n", options.cores, options.binaries / program, *arguments, f"steps={case.step_count}",
                          "compare=" + " ".join(f'"{path}"' for path in plotfiles)], directory)
    differences = [float(text) for text in re.findall(r"max_difference (\S+)", output)]
    if not all(difference <= case.max_difference for difference in differences):
        raise SystemExit(f"{command} differs from Nudge by more than {case.max_difference}:\n{output}")
    return next(json.loads(line)["wall_s"] for line in output.splitlines() if line.startswith("{")), max(differences)


def compare_case(options: argparse.Namespace, name: str, case: Case) -> None:
    nudge_commands = [f"{program} --workers {count}" for program in case.nudge_programs for count in options.workers]
    times: dict[str, list[float]] = {command: [] for command in nudge_commands + case.amrex_commands
                                     if (options.binaries / command.split()[0]).exists()}
    differences: dict[str, float] = {}
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory(dir=options.binaries) as plotfile_directory:
            plotfiles = {command: Path(plotfile_directory, str(index)) for index, command in enumerate(nudge_commands)}
            for command, samples in times.items():
                os.sync()
                with tempfile.TemporaryDirectory(dir=options.binaries) as directory:
                    if command in plotfiles:
                        wall_s = time_nudge(options, case, command, directory, plotfiles[command])
                    else:
                        wall_s, differences[command] = time_amrex(options, case, command, directory,
                                                                  list(plotfiles.values()))
                samples.append(wall_s)
    for command, samples in times.items():
        difference = f"; differs from Nudge by at most {differences[command]:.2g}" if command in differences else ""
        print(f"{name}: {statistics.median(samples):.2f} s ({min(samples):.2f} to {max(samples):.2f}) "
              f"{command}{difference}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=lambda text: Path(text).resolve(), default="build/bin")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--workers", type=int, nargs="+", default=[1, 4], help="per Nudge node")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for name in options.cases:
        compare_case(options, name, CASES[name])


if __name__ == "__main__":
    main()

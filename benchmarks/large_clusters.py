#!/usr/bin/python3
"""Simulates one case on clusters of several sizes, with a constant load per node.

Except for `campaign`, the kernel times and the overhead per task come from real runs on 3 nodes of 8 workers.
"""

import argparse
import json
import math
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from compare_kernels import run_command
from many_core_suite import Report
from nudge_program import REPOSITORY, print_header, print_row

MEASURED_CLUSTER = ["--nodes", 3, "--workers", 8]


@dataclass(frozen=True)
class Case:
    program: str
    worker_count: int
    network: str


CASES = {"strong_scaled": Case("nudge", 32, "diskless"), "campaign": Case("nudge", 32, "fast"),
         "blob": Case("blob", 1, "fast"), "edge": Case("edge", 1, "fast")}


def create_input(name: str, node_count: int, directory: Path) -> None:
    """The mesh programs get 8 unrefined patches per node."""
    if name == "strong_scaled":
        text = (REPOSITORY / "benchmarks/strong_scaled.toml").read_text()
    elif name == "campaign":
        text = (REPOSITORY / "workloads/campaign.toml").read_text()
        text = text.replace("patch_cells = 32", "patch_cells = 8").replace("fields = 4", "fields = 1")
    elif name == "blob":
        text = f"mesh = {{root_patches = {round(math.sqrt(8 * node_count))}, patch_cells = 32, max_level = 0}}"
    else:
        x_count = 8 if node_count <= 1024 else 16
        y_count = 8 * node_count // x_count
        text = (f"mesh = {{period = 64, x_patches = {x_count}, y_patches = {y_count}, x_patch_cells = 16, "
                "y_patch_cells = 4, z_cells = 8, max_level = 0}")
        run_command([sys.executable, REPOSITORY / "examples/edge/create_grid.py", "grid.h5", "--width", 16 * x_count,
                     "--line-length", 500 * y_count], str(directory))
    (directory / "input.toml").write_text(text)


def measure_report(program: Path, arguments: list[object], directory: Path) -> Report:
    run_command([program, *arguments, "input.toml", "--keep-last", 2, "--report", "report.json"], str(directory))
    return dict(json.loads((directory / "report.json").read_text()))


def measure_costs(program: Path, case: Case, directory: Path, fitted_table: Report | None) -> Report:
    """The time of a solver's gathering kernel grows with the input, so only the overhead of `fitted_table` is kept."""
    problem: list[object] = [*MEASURED_CLUSTER, "--scale", 24, "--steps", 4 if fitted_table else 12]
    with tempfile.TemporaryDirectory(dir=directory) as data_directory:
        report = measure_report(program, ["run", *problem, "--pin", "--data-dir", data_directory], directory)
    if fitted_table:
        return fitted_table | {"kernels": report["kernels"]}
    (directory / "measured.json").write_text(json.dumps(report))
    measure_report(program, ["simulate", *problem, "--network", case.network, "--kernel-costs", "measured.json",
                             "--fit-costs", "costs.json"], directory)
    return dict(json.loads((directory / "costs.json").read_text()))


def summarize_report(report: Report) -> list[str]:
    """The second half of the run begins and ends with a commit of a group of steps."""
    commits = report["commits"]
    index = len(commits) // 2
    while index > 0 and commits[index + 1]["time_s"] - commits[index]["time_s"] < 0.005:
        index -= 1
    late_s = commits[-1]["time_s"] - commits[index]["time_s"]
    late_task_s = sum(commit["task_cpu_s"] for commit in commits[index + 1:])
    other_cpu_s = report["process_cpu_s"] - report["task_cpu_s"]
    return [f"{1e3 * report['wall_s'] / len(commits):.1f}", f"{1 - report['lost_fraction']:.0%}",
            f"{other_cpu_s / report['worker_count'] / report['wall_s']:.0%}",
            f"{1e3 * late_s / (len(commits) - index - 1):.1f}", f"{late_task_s / report['worker_count'] / late_s:.0%}",
            f"{commits[-1]['longest_callback_us']['max'] / 1e3:.1f}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("node_counts", type=int, nargs="+", metavar="NODES")
    parser.add_argument("--steps", type=int, default=16)
    parser.add_argument("--threads", type=int, default=8, help="of the simulator")
    parser.add_argument("--bin-dir", type=Path, default=REPOSITORY / "build/bin")
    parser.add_argument("--data-root", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args()
    case = CASES[options.case]
    program = options.bin_dir.resolve() / case.program
    print_header(["nodes", "ms per step", "in tasks", "other CPU time", "second half: ms per step", "in tasks",
                  "longest callback, ms", "ms between commits"])
    table: Report | None = None
    with tempfile.TemporaryDirectory(dir=options.data_root) as path:
        directory = Path(path)
        for node_count in options.node_counts:
            create_input(options.case, node_count, directory)
            scale = node_count * (case.worker_count if options.case == "strong_scaled" else 1)
            arguments: list[object] = ["simulate", "--nodes", node_count, "--workers", case.worker_count, "--scale",
                                       scale, "--steps", options.steps, "--network", case.network, "--threads",
                                       options.threads]
            if options.case != "campaign":
                table = measure_costs(program, case, directory, table)
                (directory / "costs.json").write_text(json.dumps(table))
                arguments += ["--kernel-costs", "costs.json"]
            report = measure_report(program, arguments, directory)
            times_s = [commit["time_s"] for commit in report["commits"]]
            gaps = " ".join(f"{1e3 * (later - earlier):.0f}" for earlier, later in zip(times_s, times_s[1:]))
            print_row([node_count, *summarize_report(report), gaps])


if __name__ == "__main__":
    main()

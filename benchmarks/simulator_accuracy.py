#!/usr/bin/python3
"""Compares the step times that `simulate --kernel-costs` predicts for mesh programs with those of real runs.

The costs are fitted to the first cluster, so only the others test the prediction. The data directories are in RAM.
"""

import argparse
import json
import statistics
import tempfile
from pathlib import Path

from compare_kernels import run_command
from many_core_suite import CASES, Report, create_inputs
from nudge_program import REPOSITORY, print_header, print_row


def measure_report(program: Path, arguments: list[object], directory: str) -> Report:
    run_command([program, *arguments, "--report", "report.json"], directory)
    return dict(json.loads(Path(directory, "report.json").read_text()))


def compare_case(options: argparse.Namespace, name: str, directory: str) -> None:
    case = CASES[name]
    program = options.bin_dir.resolve() / case.program
    create_inputs(case, Path(directory))
    for index, cluster in enumerate(options.clusters):
        node_count, worker_count = cluster.split("x")
        problem: list[object] = ["input.toml", "--nodes", node_count, "--workers", worker_count, "--scale", 1,
                                 "--steps", options.steps or case.step_count, "--keep-last", 2]
        reports = []
        for _ in range(options.repeats):
            with tempfile.TemporaryDirectory(dir=directory) as data_directory:
                reports.append(measure_report(program, ["run", *problem, "--pin", "--data-dir", data_directory],
                                              directory))
        times_s = [report["wall_s"] for report in reports]
        measured = reports[times_s.index(statistics.median_low(times_s))]
        if index == 0:
            Path(directory, "measured.json").write_text(json.dumps(measured))
            run_command([program, "simulate", *problem, "--kernel-costs", "measured.json", "--fit-costs", "costs.json"],
                        directory)
        simulated = measure_report(program, ["simulate", *problem, "--kernel-costs", "costs.json"], directory)
        step_ms = [1e3 * time_s / measured["steps_committed"] for time_s in [*sorted(times_s), simulated["wall_s"]]]
        print_row([name, cluster, ", ".join(f"{time_ms:.0f}" for time_ms in step_ms[:-1]), f"{step_ms[-1]:.0f}",
                   f"{simulated['wall_s'] / measured['wall_s'] - 1:+.0%}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["heat", "euler", "blob", "edge"], metavar="CASE")
    parser.add_argument("--clusters", nargs="+", default=["12x1", "24x1", "3x8"], metavar="NODESxWORKERS")
    parser.add_argument("--steps", type=int, help="replaces the step count of each case")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--bin-dir", type=Path, default=REPOSITORY / "build/bin")
    parser.add_argument("--data-root", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args()
    print_header(["case", "nodes x workers", "real ms per step", "simulated", "error against the median"])
    for name in options.cases:
        with tempfile.TemporaryDirectory(dir=options.data_root) as directory:
            compare_case(options, name, directory)


if __name__ == "__main__":
    main()

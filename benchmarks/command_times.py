#!/usr/bin/python3
"""Prints the seconds that each command takes on a small run and on one ten times larger, with task costs of zero."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from nudge_program import REPOSITORY, add_program_options, print_header, print_row, run_nudge

NODE_COUNT = 4
TIMEOUT_S = 300
# So large that no step commits while a running cluster is measured.
STALLING_COST_SCALE = 200


def time_command(options: argparse.Namespace, *arguments: object) -> float:
    start_time = time.monotonic()
    run_nudge(options, *arguments)
    return time.monotonic() - start_time


def time_readers(options: argparse.Namespace, directory: Path, state: str) -> dict[str, float]:
    location = ["--data-dir", directory / "cluster"]
    return {f"status, {state}": time_command(options, "status", *location),
            f"export, {state}": time_command(options, "export", *location, "--step", options.steps, "--output",
                                             directory / "step.raw")}


def wait_for_copies(options: argparse.Namespace, directory: Path, node_count: int) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        status = json.loads(run_nudge(options, "status", "--data-dir", directory / "cluster", "--json"))
        if (status["state"], len(status["nodes"]), status["min_copies"]) == ("running", node_count, 3):
            return
        time.sleep(0.02)
    raise SystemExit(f"no 3 copies on {node_count} nodes after {TIMEOUT_S} s")


def time_running_cluster(options: argparse.Namespace, directory: Path, run_arguments: list[Any]) -> dict[str, float]:
    argv = [options.program, *run_arguments, "--steps", 2 * options.steps, "--cost-scale", STALLING_COST_SCALE]
    with subprocess.Popen(list(map(str, argv)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        try:
            wait_for_copies(options, directory, NODE_COUNT)
            times = time_readers(options, directory, "running")
            os.kill(json.loads((directory / "cluster/cluster.json").read_text())["nodes"][-1]["pid"], signal.SIGKILL)
            start_time = time.monotonic()
            wait_for_copies(options, directory, NODE_COUNT - 1)
            return times | {"repair of all steps after a node's loss": time.monotonic() - start_time}
        finally:
            run.kill()


def time_commands(options: argparse.Namespace, directory: Path, scale: int) -> dict[str, float]:
    workload = [options.workload, "--scale", scale]
    location = ["--data-dir", directory / "cluster"]
    run_arguments = ["run", *workload, "--nodes", NODE_COUNT, *location]
    until_step = ["--cost-scale", 0, "--steps"]
    times = {"reference": time_command(options, "reference", *workload, *until_step, options.steps),
             "run: start, step 1, exit": time_command(options, *run_arguments, *until_step, 1)}
    run_nudge(options, *run_arguments, *until_step, options.steps - 1)
    times["run: resume, one step, exit"] = time_command(options, *run_arguments, *until_step, options.steps)
    times["watch, stopped"] = time_command(options, "watch", *location)
    times["verify"] = time_command(options, "verify", *location)
    return times | time_readers(options, directory, "stopped") | time_running_cluster(options, directory, run_arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default=REPOSITORY / "workloads/campaign.toml")
    parser.add_argument("--scale", type=int, default=4, help="of the small run")
    parser.add_argument("--steps", type=int, default=6, help="all are saved")
    add_program_options(parser)
    options = parser.parse_args()
    scales = [options.scale, 10 * options.scale]
    results = []
    for scale in scales:
        with tempfile.TemporaryDirectory(dir=options.scratch_dir) as scratch:
            results.append(time_commands(options, Path(scratch), scale))
    print_header(["command", *(f"scale {scale}" for scale in scales)])
    for name in results[0]:
        print_row([name, *(f"{times[name]:.2f}" for times in results)])


if __name__ == "__main__":
    main()

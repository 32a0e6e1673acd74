#!/usr/bin/python3
"""Kills or pauses nodes of a local cluster under load, and prints how much that lengthens the commit gap."""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from nudge_program import REPOSITORY, add_program_options, run_nudge

# The gaps before the fault give the baseline, and those after it hold the recovery.
BASELINE_STEP_COUNT = 5
RECOVERY_STEP_COUNT = 4


@dataclass
class Fault:
    signal_number: int
    node_count: int
    includes_coordinator: bool


FAULTS = {
    "none": Fault(signal.SIGKILL, 0, False),
    "kill-1": Fault(signal.SIGKILL, 1, False),
    "kill-2": Fault(signal.SIGKILL, 2, False),
    "kill-coordinator": Fault(signal.SIGKILL, 1, True),
    "kill-2-with-coordinator": Fault(signal.SIGKILL, 2, True),
    "pause-1": Fault(signal.SIGSTOP, 1, False),
    "pause-coordinator": Fault(signal.SIGSTOP, 1, True),
}


def choose_victims(options: argparse.Namespace, directory: Path, fault: Fault) -> list[int]:
    """Returns process ids."""
    coordinator = json.loads(run_nudge(options, "status", "--data-dir", directory, "--json"))["coordinator"]
    pids = {node["address"]: node["pid"] for node in json.loads((directory / "cluster.json").read_text())["nodes"]}
    coordinator_pid = pids.pop(coordinator)
    victims = [coordinator_pid] if fault.includes_coordinator else []
    return victims + random.sample(list(pids.values()), fault.node_count - len(victims))


def measure_fault(options: argparse.Namespace, fault: Fault, expected_lines: list[str]) -> tuple[float, float, float]:
    """Returns the median gap before the fault, the longest gap's excess over it, and the steps re-executed."""
    with tempfile.TemporaryDirectory(dir=options.scratch_dir) as scratch:
        directory, report_path = Path(scratch) / "cluster", Path(scratch) / "report.json"
        argv = [options.program, "run", options.workload, "--nodes", options.nodes, "--steps", len(expected_lines),
                "--keep-last", 2, "--data-dir", directory, "--report", report_path, "--pin"]
        times: list[float] = []
        victims: list[int] = []
        with subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                              text=True) as run:
            assert run.stdout
            for expected_line in expected_lines:
                if run.stdout.readline().strip() != expected_line:
                    run.kill()
                    raise SystemExit(f"the run did not print '{expected_line}'")
                times.append(time.monotonic())
                if len(times) == options.fault_step:
                    victims = choose_victims(options, directory, fault)
                    time.sleep(random.uniform(0, 0.8 * (times[-1] - times[-2])))
                    for pid in victims:
                        os.kill(pid, fault.signal_number)
            for pid in victims if fault.signal_number == signal.SIGSTOP else []:
                os.kill(pid, signal.SIGKILL)
        report = json.loads(report_path.read_text())

    gaps = [later - earlier for earlier, later in zip(times, times[1:])]
    baseline = statistics.median(gaps[-RECOVERY_STEP_COUNT - BASELINE_STEP_COUNT:-RECOVERY_STEP_COUNT])
    tasks_per_step = report["tasks_applied"] / report["steps_committed"]
    return baseline, max(gaps[-RECOVERY_STEP_COUNT:]) - baseline, report["tasks_reexecuted"] / tasks_per_step


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default=REPOSITORY / "workloads/campaign.toml")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--fault-step", type=int, default=8, help="the fault follows this step's commit")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--repeats", type=int, default=3)
    add_program_options(parser)
    options = parser.parse_args()
    if options.fault_step <= BASELINE_STEP_COUNT:
        parser.error(f"--fault-step must be above {BASELINE_STEP_COUNT}")
    return options


def main() -> None:
    options = parse_options()
    expected_lines = run_nudge(options, "reference", options.workload, "--scale", options.nodes, "--cost-scale", 0,
                               "--steps", options.fault_step + RECOVERY_STEP_COUNT).splitlines()
    results: dict[str, list[tuple[float, float, float]]] = {name: [] for name in options.faults}
    for _ in range(options.repeats):
        for name, samples in results.items():
            samples.append(measure_fault(options, FAULTS[name], expected_lines))
    print("| fault | gap before, s | added to the gap, s, each run | most re-executed, steps |\n|---|---|---|---|")
    for name, samples in results.items():
        baselines, excesses, reexecuted_shares = zip(*samples)
        formatted_excesses = ", ".join(f"{excess:.2f}" for excess in sorted(excesses))
        print(f"| {name} | {statistics.median(baselines):.2f} | {formatted_excesses} | {max(reexecuted_shares):.2f} |")


if __name__ == "__main__":
    main()

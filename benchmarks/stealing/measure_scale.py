#!/usr/bin/python3
"""Runs a simulated experiment on load balancing at scale, and prints a Markdown table.

Unknown options are passed to `nudge simulate`.
A case of 2,000 nodes takes up to 30 GB, and one of 10,000 nodes 125 GB.
"""
import argparse
import json
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from statistics import mean
from typing import Any

from compare_policies import REPOSITORY, choose_program, find_workload, print_table

Report = dict[str, Any]

# Column title, path in the report, and scale.
COLUMNS = [
    ("lost %", "lost_fraction", 100),
    ("bound %", "lost_fraction_lower_bound", 100),
    ("idle %", "idle_fraction", 100),
    ("steps per hour", "steps_per_hour", 1),
    ("steal CPU max %", "steal_cpu_fraction_max", 100),
    ("steal messages per step, max", "traffic/stealing/received_messages_per_step/max", 1),
    ("link CPU mean %", "traffic/all/cpu_fraction/mean", 100),
    ("link CPU max %", "traffic/all/cpu_fraction/max", 100),
    ("remote halos %", "remote_halo_fraction", 100),
    ("halo wait p99 ms", "halo_task_wait_ms_p99", 1),
    ("peers max", "peer_count_max", 1),
]
WINDOW_TITLES = ["steps", "lost %", "remote halos %", "peers mean", "peers max", "peak heap mean MB",
                 "peak heap max MB"]
# These experiments also print one table per case, with a row for each tenth of the steps.
WINDOWED_EXPERIMENTS = ["locality", "size", "memory"]
MIN_WINDOW_STEP_COUNT = 4
# So little patch data that what grows with the cluster stands out.
TINY_PATCHES = {"patches_per_node = 75": "patches_per_node = 8", "patch_cells = 32": "patch_cells = 4",
                "fields = 4": "fields = 1"}


@dataclass(frozen=True)
class Case:
    workload: str
    step_count: int
    options: str = ""
    replacements: dict[str, str] = field(default_factory=dict)  # In the text of the workload file.


def list_cases(experiment: str) -> Iterator[Case]:
    if experiment == "targets":
        for workload, step_count in (("campaign", 12), ("drift", 12), ("steal_storm", 12), ("interior_backlog", 2)):
            for network in ("fast", "medium"):
                yield Case(workload, step_count, f"--network {network}")
    elif experiment == "storm":
        yield Case("steal_storm", 2)
    elif experiment == "bounce":
        for policy in ("none", "tiles"):
            yield Case("heavy_patch", 60, f"--policy {policy}")
    elif experiment == "backlog":
        for options in ("--no-task-priorities", ""):
            for task_count in (10, 50, 200):
                yield Case("interior_backlog", 10, options, {"interior_tasks = 50": f"interior_tasks = {task_count}"})
        yield Case("interior_backlog", 10, "--link-delay-ms 20")
    elif experiment == "locality":
        yield Case("campaign", 1000)
    elif experiment == "size":
        yield Case("campaign", 12)
    else:
        yield Case("campaign", 4, replacements=TINY_PATCHES)


def simulate_case(program: Path, case: Case, options: list[str]) -> Report:
    text = find_workload(case.workload).read_text()
    for old_text, new_text in case.replacements.items():
        text = text.replace(old_text, new_text)
    with tempfile.TemporaryDirectory() as directory:
        workload_path, report_path = Path(directory, "workload.toml"), Path(directory, "report.json")
        workload_path.write_text(text)
        subprocess.run([str(program), "simulate", str(workload_path), "--steps", str(case.step_count), "--keep-last",
                        "2", "--report", str(report_path), *case.options.split(), *options],
                       stdout=subprocess.DEVNULL, check=True)
        report: Report = json.loads(report_path.read_text())
    return report


def format_number(value: float) -> str:
    return f"{value:.5g}" if value >= 100 else f"{value:.2f}"


def format_totals(case: Case, report: Report) -> list[str]:
    label = ", ".join([*case.replacements.values(), *filter(None, [case.options])])
    row = [case.workload, str(report["node_count"]), str(case.step_count), label]
    for _, path, scale in COLUMNS:
        value: Any = report
        for key in path.split("/"):
            value = value[key]
        row.append(format_number(value * scale))
    return row


def format_windows(report: Report) -> Iterator[list[str]]:
    commits = report["commits"]
    window_step_count = max(MIN_WINDOW_STEP_COUNT, len(commits) // 10)
    start_time_s = commits[-1]["time_s"] - report["wall_s"]
    for index in range(0, len(commits), window_step_count):
        window = commits[index:index + window_step_count]
        core_time_s = (window[-1]["time_s"] - start_time_s) * report["worker_count"]
        start_time_s = window[-1]["time_s"]
        values = [100 * (1 - sum(commit["task_cpu_s"] for commit in window) / core_time_s),
                  100 * mean(commit["remote_halo_bytes"] / commit["halo_bytes"] for commit in window),
                  mean(commit["peer_count"]["mean"] for commit in window),
                  max(commit["peer_count"]["max"] for commit in window),
                  window[-1]["peak_heap_bytes"]["mean"] / 1e6,
                  window[-1]["peak_heap_bytes"]["max"] / 1e6]
        yield [f"{window[0]['step']} to {window[-1]['step']}", *map(format_number, values)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("experiment", choices=["targets", "storm", "bounce", "backlog", *WINDOWED_EXPERIMENTS])
    parser.add_argument("--nodes", required=True, help="Comma-separated node counts")
    parser.add_argument("--steps", type=int, help="Replaces the step count of each case")
    parser.add_argument("--binary-directory", type=Path, default=REPOSITORY / "build/bin")
    arguments, extra_options = parser.parse_known_args()
    is_windowed = arguments.experiment in WINDOWED_EXPERIMENTS
    results = []
    for node_count in arguments.nodes.split(","):
        for case in list_cases(arguments.experiment):
            case = replace(case, step_count=arguments.steps or case.step_count)
            program = (arguments.binary_directory / "nudge_heap_accounting" if is_windowed
                       else choose_program(arguments.binary_directory, case.workload, int(node_count)))
            results.append((case, simulate_case(program, case, ["--nodes", node_count, *extra_options])))
    titles = ["workload", "nodes", "steps", "options", *(title for title, _, _ in COLUMNS)]
    print_table(titles, (format_totals(case, report) for case, report in results))
    if is_windowed:
        for _, report in results:
            print(f"\n{report['node_count']} nodes:\n")
            print_table(WINDOW_TITLES, format_windows(report))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Kills the two nodes of a real cluster that have the most data in common, and times the repair."""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from nudge_program import REPOSITORY, add_program_options, print_header, print_row, run_nudge

TIMEOUT_S = 600
# Shorter tasks fill the disks sooner. Each measurement resumes a copy of that run.
FILL_COST_FACTOR = 0.35
WARMUP_DURATION_S = 3
# The throughput without repair is measured for this long, on the remaining nodes.
BASELINE_DURATION_S = 10
# Steps that arrive closer together belong to one group of commits.
MIN_COMMIT_GAP_S = 0.05


class Commit(NamedTuple):
    time_s: float
    step: int


def record_commits(step_lines: Iterable[str], commits: list[Commit]) -> None:
    for line in step_lines:
        commits.append(Commit(time.monotonic(), int(line.split()[1])))


def find_next_commit(commits: list[Commit], time_s: float) -> Commit:
    """Returns the first commit from `time_s` on that ends a group."""
    return next(commit for commit, later in itertools.pairwise(commits)
                if time_s <= commit.time_s < later.time_s - MIN_COMMIT_GAP_S)


def compute_step_rate(first: Commit, last: Commit) -> float:
    return (last.step - first.step) / (last.time_s - first.time_s)


def list_segment_sizes(directory: Path) -> dict[str, int]:
    return {path.name: path.stat().st_size for path in directory.glob("*.segment")}


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"timeout after {TIMEOUT_S} s")
        time.sleep(0.05)


def link_or_copy_file(source: str, target: str) -> None:
    if source.endswith(".segment"):
        os.link(source, target)
    else:
        shutil.copy(source, target)


@contextlib.contextmanager
def run_cluster(options: argparse.Namespace, directory: Path, cost_scale: float) -> Iterator[list[Commit]]:
    """Yields a list that grows with each commit."""
    command = [options.program, "run", options.workload, "--nodes", str(options.nodes), "--steps", "1000000",
               "--cost-scale", str(cost_scale), "--data-dir", directory]
    commits: list[Commit] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as run:
        reader = threading.Thread(target=record_commits, args=(run.stdout, commits))
        reader.start()
        try:
            yield commits
        finally:
            run.terminate()
            reader.join()


def measure_repair(options: argparse.Namespace, directory: Path, commits: list[Commit]) -> dict[str, float]:
    """The recovery ends with the first commit of the remaining nodes."""

    def get_status() -> dict[str, Any]:
        return dict(json.loads(run_nudge(options, "status", "--data-dir", directory, "--json")))

    def has_copies(copy_count: int) -> bool:
        status = get_status()
        return len(status["nodes"]) == options.nodes - 2 and (status["min_copies"] or 0) >= copy_count

    wait_until(lambda: bool(commits) and get_status()["min_copies"] == 3)
    time.sleep(WARMUP_DURATION_S)
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    sizes = {node["pid"]: list_segment_sizes(directory / node["name"]) for node in nodes}
    closest_pids = max(itertools.combinations(sizes, 2),
                       key=lambda pids: sum(size for name, size in sizes[pids[0]].items() if name in sizes[pids[1]]))
    commit_count = len(commits)
    wait_until(lambda: len(commits) > commit_count and time.monotonic() - commits[-1].time_s > MIN_COMMIT_GAP_S)
    last_healthy, loss_time = commits[-1], time.monotonic()
    for pid in closest_pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: has_copies(2))
    two_copies_s = time.monotonic() - loss_time
    wait_until(lambda: has_copies(3))
    three_copies_s = time.monotonic() - loss_time
    time.sleep(BASELINE_DURATION_S)
    commit_count = len(commits)
    wait_until(lambda: len(commits) > commit_count + 8)
    delays_s = (MIN_COMMIT_GAP_S, three_copies_s, three_copies_s + BASELINE_DURATION_S)
    recovered, repaired, last = (find_next_commit(commits, loss_time + delay_s) for delay_s in delays_s)
    baseline_rate = compute_step_rate(repaired, last)
    return {"s to 2 copies": two_copies_s, "s to 3 copies": three_copies_s, "steps": repaired.step - last_healthy.step,
            "cost of repair, %": 100 * (1 - compute_step_rate(recovered, repaired) / baseline_rate),
            "with recovery, %": 100 * (1 - compute_step_rate(last_healthy, repaired) / baseline_rate),
            "steps/s afterwards": baseline_rate}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_program_options(parser)
    parser.add_argument("--workload", default=REPOSITORY / "benchmarks/repair.toml")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--cost-scale", type=float, default=1)
    parser.add_argument("--disk-mib", type=int, default=512, help="the saved data per node at the loss")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch_dir) as scratch:
        saved_directory, directory = Path(scratch, "saved"), Path(scratch, "data")
        with run_cluster(options, saved_directory, FILL_COST_FACTOR * options.cost_scale):
            wait_until(lambda: sum(list_segment_sizes(saved_directory / "n00").values()) >= options.disk_mib << 20)
        for repeat_index in range(options.repeats):
            shutil.copytree(saved_directory, directory, copy_function=link_or_copy_file)
            with run_cluster(options, directory, options.cost_scale) as commits:
                results = measure_repair(options, directory, commits)
            if repeat_index == 0:
                print_header(list(results))
            print_row([f"{value:.2f}" for value in results.values()])
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()

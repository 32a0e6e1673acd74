#!/usr/bin/env python3
"""Kills the two nodes of a real cluster that have the most data in common, and times the repair."""

import argparse
import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from nudge_program import REPOSITORY, add_program_options, print_header, print_row, run_nudge

TIMEOUT_S = 600
# The throughput without repair is measured for this long, on the remaining nodes.
BASELINE_DURATION_S = 5


def list_segment_sizes(directory: Path) -> dict[str, int]:
    return {path.name: path.stat().st_size for path in directory.glob("*.segment")}


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"timeout after {TIMEOUT_S} s")
        time.sleep(0.05)


def measure_repair(options: argparse.Namespace, directory: Path) -> list[float]:
    """Returns the seconds to 2 and to 3 copies, and the steps per second during and after the repair."""

    def get_status() -> dict[str, Any]:
        return dict(json.loads(run_nudge(options, "status", "--data-dir", directory, "--json")))

    def has_copies(copy_count: int) -> bool:
        status = get_status()
        return len(status["nodes"]) == options.nodes - 2 and (status["min_copies"] or 0) >= copy_count

    wait_until(lambda: sum(list_segment_sizes(directory / "n00").values()) >= options.disk_mib << 20)
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    sizes = {node["pid"]: list_segment_sizes(directory / node["name"]) for node in nodes}
    closest_pids = max(itertools.combinations(sizes, 2),
                       key=lambda pids: sum(size for name, size in sizes[pids[0]].items() if name in sizes[pids[1]]))
    loss_step, loss_time = get_status()["committed_step"], time.monotonic()
    for pid in closest_pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: has_copies(2))
    two_copies_s = time.monotonic() - loss_time
    wait_until(lambda: has_copies(3))
    repaired_step, three_copies_s = get_status()["committed_step"], time.monotonic() - loss_time
    time.sleep(BASELINE_DURATION_S)
    return [two_copies_s, three_copies_s, (repaired_step - loss_step) / three_copies_s,
            (get_status()["committed_step"] - repaired_step) / BASELINE_DURATION_S]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_program_options(parser)
    parser.add_argument("--workload", default=REPOSITORY / "benchmarks/repair.toml")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--cost-scale", default="1")
    parser.add_argument("--disk-mib", type=int, default=512, help="the saved data per node at the loss")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch_dir) as scratch:
        command = [options.program, "run", options.workload, "--nodes", str(options.nodes), "--steps", "1000000",
                   "--cost-scale", options.cost_scale, "--data-dir", scratch]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
            try:
                results = measure_repair(options, Path(scratch))
            finally:
                run.terminate()
    print_header(["s to 2 copies", "s to 3 copies", "steps/s during repair", "steps/s after it"])
    print_row([f"{value:.2f}" for value in results])


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times `run` on pinned nodes without and with stalls, as an overcommitted host causes them. Checks every digest.

A few nodes are suspended again and again, for log-uniform times. Another set takes over after --period-s. The limit is
the step time without stalls, divided by the share of the CPU time that remains.
"""

import argparse
import json
import math
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from nudge_program import add_program_options, run_nudge

WARM_UP_STEP_COUNT = 3
OPTION_DEFAULTS = {"nodes": 24, "workers": 1, "steps": 40, "stalling_count": 3, "stalled_fraction": 0.3,
                   "min_stall_ms": 10.0, "max_stall_ms": 200.0, "period_s": 60.0, "seed": 1}


def stall_nodes(process_ids: list[int], options: argparse.Namespace, seed: int, stop_event: threading.Event) -> None:
    """Stalls one of `process_ids` at a time, until `stop_event` is set."""
    generator, start_time = random.Random(seed), time.monotonic()
    while not stop_event.is_set():
        process_id = process_ids[int((time.monotonic() - start_time) / options.period_s) % len(process_ids)]
        stall_s = math.exp(generator.uniform(math.log(options.min_stall_ms), math.log(options.max_stall_ms))) / 1e3
        try:
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(stall_s)
            os.kill(process_id, signal.SIGCONT)
        except ProcessLookupError:
            return
        stop_event.wait(generator.expovariate(options.stalled_fraction / (1 - options.stalled_fraction) / stall_s))


def print_decisions(data_directory: Path) -> None:
    records = [json.loads(line) for path in data_directory.glob("*/node.log") for line in path.read_text().splitlines()]
    for record in sorted(records, key=lambda record: record["time"]):
        if any(text in record["message"] for text in ["late nodes", "Moving its", "gets work again"]):
            print(record["time"], record["message"])


def measure_step_time_ms(problem: list[str], options: argparse.Namespace, stalling_count: int, digests: str) -> float:
    with tempfile.TemporaryDirectory(dir=options.scratch_dir) as directory:
        data_directory, stop_event = Path(directory, "data"), threading.Event()
        run = subprocess.Popen([options.program, "run", *problem, "--nodes", str(options.nodes), "--workers",
                                str(options.workers), "--pin", "--keep-last", "2", "--data-dir", data_directory],
                               text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        assert run.stdout is not None
        lines = [run.stdout.readline() for _ in range(WARM_UP_STEP_COUNT)]
        start_time = end_time = time.monotonic()
        process_ids = [node["pid"] for node in json.loads((data_directory / "cluster.json").read_text())["nodes"]]
        random.Random(options.seed).shuffle(process_ids)
        threads = [threading.Thread(target=stall_nodes, args=(process_ids[index::stalling_count], options,
                                                              options.seed + index, stop_event))
                   for index in range(stalling_count)]
        for thread in threads:
            thread.start()
        while len(lines) < options.steps and lines[-1]:
            lines.append(run.stdout.readline())
            end_time = time.monotonic()
        stop_event.set()
        for thread in threads:
            thread.join()
        if run.wait() != 0 or "".join(lines) != digests:
            raise SystemExit(f"run exited with {run.returncode}, or its digests differ from the reference's")
        print_decisions(data_directory)
    return float(1e3 * (end_time - start_time) / (options.steps - WARM_UP_STEP_COUNT))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_program_options(parser)
    parser.add_argument("workload")
    for name, default in OPTION_DEFAULTS.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    options = parser.parse_args()
    problem = [options.workload, "--scale", str(options.nodes * options.workers), "--steps", str(options.steps)]
    digests = run_nudge(options, "reference", *problem, "--cost-scale", 0, "--threads", len(os.sched_getaffinity(0)))
    healthy_ms = measure_step_time_ms(problem, options, 0, digests)
    stalled_ms = measure_step_time_ms(problem, options, options.stalling_count, digests)
    limit_ms = healthy_ms / (1 - options.stalling_count * options.stalled_fraction / options.nodes)
    print(f"{healthy_ms:.1f} ms a step without stalls, {stalled_ms:.1f} with them: "
          f"{stalled_ms / limit_ms:.2f} times the limit")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Simulates each kind of slow node, and compares the run with one in which a node has lost power instead.

The rate counts from 20 steps or 10 s after the fault, whichever is later. Other options are passed to `simulate`.
"""

import argparse
import json
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from nudge_program import add_program_options, print_header, print_row

DEFAULT_FAULTS = ("slow-tasks,3 slow-tasks,20 busy-core,0.5 busy-core,2 busy-core,20 freezes,200 freezes,800 "
                  "slow-disk,30 slow-disk,500 slow-link,6 slow-link,25 slow-link,250 slow-link,2500 delay,20 delay,100 "
                  "delay,500 packet-loss,2 packet-loss,10 packet-loss,40").split()


@dataclass
class Run:
    commit_times: dict[int, float]
    digests: str
    log: str


def simulate_run(options: argparse.Namespace, *arguments: str) -> Run:
    with tempfile.NamedTemporaryFile(dir=options.scratch_dir) as report:
        result = subprocess.run([options.program, "simulate", options.workload, "--keep-last", "2", "--report",
                                 report.name, *arguments], capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise SystemExit(f"simulate {' '.join(arguments)} failed: {result.stderr[-2000:]}")
        with open(report.name) as report_file:
            commits = json.load(report_file)["commits"]
    return Run({commit["step"]: commit["time_s"] for commit in commits}, result.stdout, result.stderr)


def compute_relative_rate(run: Run, baseline: Run, fault_s: float) -> float:
    """Returns NaN if the run ends too early."""
    times, final_step = run.commit_times, max(run.commit_times)
    fault_step = max((step for step in times if times[step] <= fault_s), default=0)
    step = min((step for step in times if step >= fault_step + 20 and times[step] >= fault_s + 10), default=final_step)
    baseline_s = baseline.commit_times[final_step] - baseline.commit_times[step]
    return baseline_s / (times[final_step] - times[step] or float("nan"))


def describe_exclusions(run: Run, fault_s: float) -> str:
    events = re.findall(r"^\W*([\d.]+).*?(n\d+ has a slow [\w ]+|evicting n\d+)", run.log, re.MULTILINE)
    return "; ".join(f"{float(time_s) - fault_s:.1f} s: {event}" for time_s, event in events)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_program_options(parser)
    parser.add_argument("workload")
    parser.add_argument("--degradations", nargs="+", default=DEFAULT_FAULTS, metavar="KIND,SEVERITY")
    parser.add_argument("--node", type=int, default=1, help="0 is the tree root")
    parser.add_argument("--fault-s", type=float, default=5)
    parser.add_argument("--processes", type=int, default=4)
    options, arguments = parser.parse_known_args()
    period = f"{options.fault_s},1e6"
    faults = [f"--outage=power-loss,1,{period}",
              *(f"--degrade={fault},{options.node},{period}" for fault in options.degradations)]
    print_header(["fault", "rate", "added s", "events after the fault"])
    with ThreadPoolExecutor(options.processes) as pool:
        runs = pool.map(lambda fault: simulate_run(options, *arguments, fault), faults)
        baseline = next(runs)
        for fault, run in zip(options.degradations, runs, strict=True):
            if run.digests != baseline.digests:
                raise SystemExit(f"{fault} has changed the digests")
            added_s = max(run.commit_times.values()) - max(baseline.commit_times.values())
            print_row([fault, f"{compute_relative_rate(run, baseline, options.fault_s):.0%}", f"{added_s:.1f}",
                       describe_exclusions(run, options.fault_s)])


if __name__ == "__main__":
    main()

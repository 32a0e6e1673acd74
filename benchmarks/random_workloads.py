#!/usr/bin/python3
"""Draws fresh random workloads, and compares the default policy's step time with that of other contenders.

Prints one Markdown row per workload, and then the geometric mean and the worst case of each speedup. A speedup below 1
means that the default policy is slower. Every run's digests are checked against the reference.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from nudge_program import REPOSITORY, add_program_options, print_header, print_row
from workload_generator import Case, generate_case

DEFAULT_CONTENDER = "default"


@dataclass
class Result:
    case: Case
    step_times_s: dict[str, float] = field(default_factory=dict)  # By contender. Empty after an error.
    error: str = ""


def list_arguments(options: argparse.Namespace, case: Case) -> list[str]:
    return [str(options.output_dir / f"{case.seed}.toml"), "--commit-interval", str(case.commit_interval)]


def run_program(options: argparse.Namespace, *command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True,
                          timeout=options.timeout).stdout


def run_contender(options: argparse.Namespace, case: Case, contender: str) -> tuple[str, dict[str, Any]]:
    """Returns the printed digests and the report."""
    program = options.baseline_program if contender == "baseline" else options.program
    policy = [] if contender in (DEFAULT_CONTENDER, "baseline") else ["--policy", contender]
    with tempfile.TemporaryDirectory(dir=options.scratch_dir) as scratch:
        report_path = Path(scratch) / "report.json"
        command, *settings = (["run", "--pin", "--data-dir", f"{scratch}/cluster"] if options.network == "real" else
                              ["simulate", "--network", options.network, "--seed", str(case.seed)])
        digests = run_program(options, program, command, *list_arguments(options, case), *settings, *policy, "--nodes",
                              case.node_count, "--keep-last", 2, "--report", report_path)
        return digests, json.loads(report_path.read_text())


def measure_case(options: argparse.Namespace, case: Case, contenders: list[str]) -> Result:
    (options.output_dir / f"{case.seed}.toml").write_text(case.text)
    samples: dict[str, list[float]] = {contender: [] for contender in contenders}
    try:
        expected_digests = run_program(options, options.program, "reference", *list_arguments(options, case), "--scale",
                                       case.node_count, "--cost-scale", 0, "--threads",
                                       case.node_count if options.network == "real" else 1)
        for contender in contenders * options.repeats:
            digests, report = run_contender(options, case, contender)
            if digests != expected_digests and not (contender == "baseline" and options.baseline_digests_differ):
                return Result(case, error=f"the digests of {contender} differ from the reference's")
            samples[contender].append(report["wall_s"] / report["steps_committed"])
            if contender == DEFAULT_CONTENDER and options.network != "real":
                samples["roofline"] = [report["roofline_step_s"]]
    except (subprocess.CalledProcessError, subprocess.TimeoutExpired) as error:
        return Result(case, error=f"{error} {error.stderr!r}")
    return Result(case, {contender: statistics.median(times) for contender, times in samples.items()})


def print_summary(options: argparse.Namespace, results: list[Result], rivals: list[str]) -> None:
    print()
    print_header(["speedup over", "geometric mean", "worst", "worst case"])
    for rival in rivals:
        speedups = [result.step_times_s[rival] / result.step_times_s[DEFAULT_CONTENDER] for result in results]
        worst = results[speedups.index(min(speedups))].case
        print_row([rival, f"{statistics.geometric_mean(speedups):.2f}", f"{min(speedups):.2f}",
                   f"{' '.join(list_arguments(options, worst))} --nodes {worst.node_count}"])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_program_options(parser)
    parser.add_argument("--network", choices=["fast", "medium", "slow", "real"], default="slow",
                        help="a simulated network, or `real` for pinned processes on this machine")
    parser.add_argument("--policies", nargs="*", default=["barrier", "none"])
    parser.add_argument("--baseline-program", help="another build, which runs its own default policy")
    parser.add_argument("--baseline-digests-differ", action="store_true",
                        help="for a baseline with other numerics, whose digests cannot be checked")
    parser.add_argument("--count", type=int, default=20, help="the number of workloads")
    parser.add_argument("--first-seed", type=int, default=random.randrange(10**9), help="random by default")
    parser.add_argument("--max-nodes", type=int, default=24, help="each workload has from a third of this many")
    parser.add_argument("--repeats", type=int, help="by default 3 with real processes, and 1 simulated")
    parser.add_argument("--jobs", type=int, default=4, help="simulations that run in parallel")
    parser.add_argument("--timeout", type=float, default=600, help="of one run, in seconds")
    parser.add_argument("--output-dir", type=Path, default=REPOSITORY / "build/random_workloads",
                        help="receives the workload files")
    options = parser.parse_args()
    if options.repeats is None:
        options.repeats = 3 if options.network == "real" else 1
    if options.max_nodes < 3 or min(options.count, options.repeats, options.jobs) < 1:
        parser.error("--max-nodes must be at least 3, and --count, --repeats and --jobs at least 1")
    if options.network == "real":
        options.jobs = 1
        if options.max_nodes > (core_count := len(os.sched_getaffinity(0))):
            parser.error(f"--max-nodes is {options.max_nodes}, but there are only {core_count} cores to pin them to")
    return options


def main() -> None:
    options = parse_options()
    options.output_dir.mkdir(parents=True, exist_ok=True)
    contenders = [DEFAULT_CONTENDER, *options.policies, *(["baseline"] if options.baseline_program else [])]
    rivals = contenders[1:] + ([] if options.network == "real" else ["roofline"])
    cases = [generate_case(options.first_seed + index, options.max_nodes) for index in range(options.count)]
    unit = "ms per step" if options.network == "real" else "simulated ms per step"
    print_header(["seed", "nodes", "workload", unit, *(f"speedup over {rival}" for rival in rivals)])
    results = []
    with ThreadPoolExecutor(options.jobs) as pool:
        for result in pool.map(lambda case: measure_case(options, case, contenders), cases):
            cells = [result.error]
            if not result.error:
                results.append(result)
                time_s = result.step_times_s[DEFAULT_CONTENDER]
                cells = [f"{1000 * time_s:.1f}", *(f"{result.step_times_s[rival] / time_s:.2f}" for rival in rivals)]
            print_row([result.case.seed, result.case.node_count, result.case.description, *cells])
    if results:
        print_summary(options, results, rivals)
    if len(results) < len(cases):
        raise SystemExit(f"{len(cases) - len(results)} of {len(cases)} workloads failed, and are not in the summary")


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Compares the step times that `simulate --kernel-costs` predicts with those of real runs.

The costs are fitted to the first cluster, so only the others test the prediction. The real nodes use TCP, and their
data directories are in RAM. Each pair of columns has the median real run, and then the simulation.
"""

import argparse
import json
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from compare_kernels import run_command
from many_core_suite import Report, create_inputs, find_case, run_cluster
from nudge_program import REPOSITORY, print_header, print_row


def list_problem_arguments(options: argparse.Namespace, name: str) -> list[object]:
    return ["input.toml", "--scale", options.scale, "--steps", options.steps or find_case(name).step_count]


def measure_cluster(options: argparse.Namespace, name: str, cluster: str, directory: Path) -> Report:
    """Returns the report of the median run."""
    node_count, worker_count = map(int, cluster.split("x"))
    nodes = argparse.Namespace(nodes=node_count, workers=worker_count, other_workers=None, policy="tiles", pin=True,
                               timeout=options.timeout)
    program = options.bin_dir.resolve() / find_case(name).program
    reports = [run_cluster(nodes, program, list_problem_arguments(options, name), directory)[0]
               for _ in range(options.repeats)]
    times_s = [report["wall_s"] for report in reports]
    return reports[times_s.index(statistics.median_low(times_s))]


def simulate_clusters(options: argparse.Namespace, name: str, measured: Report, directory: Path) -> list[Report]:
    """`measured` is the report of the first cluster."""
    def simulate_cluster(cluster: str, *arguments: str) -> Report:
        node_count, worker_count = cluster.split("x")
        run_command([options.bin_dir.resolve() / find_case(name).program, "simulate",
                     *list_problem_arguments(options, name), "--nodes", node_count, "--workers", worker_count,
                     "--keep-last", 2, "--network", options.network, "--report", f"{cluster}.json", *arguments],
                    str(directory))
        return dict(json.loads((directory / f"{cluster}.json").read_text()))

    (directory / "measured.json").write_text(json.dumps(measured))
    simulate_cluster(options.clusters[0], "--kernel-costs", "measured.json", "--fit-costs", "costs.json")
    with ThreadPoolExecutor(len(options.clusters)) as pool:
        return list(pool.map(lambda cluster: simulate_cluster(cluster, "--kernel-costs", "costs.json"),
                             options.clusters))


def list_times_ms(report: Report) -> list[float]:
    """Per step: the elapsed time, the median commit gap, and a mean worker's time in tasks and in other CPU time."""
    core_step_count = report["steps_committed"] * report["worker_count"]
    return [1e3 * report["wall_s"] / report["steps_committed"], 1e3 * report["commit_gap_s_median"],
            1e3 * report["task_cpu_s"] / core_step_count,
            1e3 * (report["process_cpu_s"] - report["task_cpu_s"]) / core_step_count]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["heat", "euler", "blob", "edge"], metavar="CASE",
                        help="as for many_core_suite.py")
    parser.add_argument("--clusters", nargs="+", default=["3x8", "6x4", "12x1", "24x1"], metavar="NODESxWORKERS")
    parser.add_argument("--scale", type=int, default=24)
    parser.add_argument("--steps", type=int, help="replaces the step count of each case")
    parser.add_argument("--network", default="diskless", help="of the simulations")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=600, help="for each real run, in seconds")
    parser.add_argument("--bin-dir", type=Path, default=REPOSITORY / "build/bin")
    parser.add_argument("--data-root", type=Path, default=Path("/dev/shm"))
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(dir=options.data_root) as root, ThreadPoolExecutor(len(options.cases)) as pool:
        directories = [Path(tempfile.mkdtemp(dir=root)) for _ in options.cases]
        measured = []
        for name, directory in zip(options.cases, directories):
            create_inputs(find_case(name), directory)
            measured.append([measure_cluster(options, name, cluster, directory) for cluster in options.clusters])
        first_reports = [reports[0] for reports in measured]
        simulated = list(pool.map(partial(simulate_clusters, options), options.cases, first_reports, directories))
    print_header(["case", "nodes x workers", "ms per step", "median commit gap", "in tasks", "other CPU time", "error"])
    for name, real_reports, simulated_reports in zip(options.cases, measured, simulated):
        for cluster, real, model in zip(options.clusters, real_reports, simulated_reports):
            pairs = [f"{first:.3g} {second:.3g}" for first, second in zip(list_times_ms(real), list_times_ms(model))]
            print_row([name, cluster, *pairs, f"{model['wall_s'] / real['wall_s'] - 1:+.0%}"])


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Times a few nodes with many workers each, over TCP, and compares every digest with the reference's.

It needs the targets nudge_program, nudge_heat, nudge_flux_euler, blob and edge. With several --bin-dir, the builds take
turns. The data directories are in RAM, as on a diskless host: nodes that share one disk would measure that disk.
"""

import argparse
import contextlib
import json
import os
import secrets
import socket
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from compare import format_spread
from compare_kernels import REFINED, run_command
from nudge_program import REPOSITORY, print_header, print_row

Report = dict[str, Any]


@dataclass(frozen=True)
class Case:
    program: str
    step_count: int
    input_text: str


def load_workload(path: str, step_count: int) -> Case:
    return Case("nudge", step_count, (REPOSITORY / path).read_text())


SUITE = {
    "campaign": load_workload("workloads/campaign.toml", 8),
    "drift": load_workload("workloads/drift.toml", 20),
    "uniform": load_workload("workloads/uniform.toml", 50),
    "solver": load_workload("workloads/solver.toml", 6),
    "strong_scaled": load_workload("benchmarks/strong_scaled.toml", 80),
    "light_kernel": load_workload("workloads/light_kernel.toml", 16),
    "heat": Case("nudge_heat", 30, "patch_cells = 16"),
    "euler": Case("nudge_flux_euler", 24, REFINED),
    "blob": Case("blob", 24, "[mesh]\nrefinement_threshold = 0.0015\nroot_patches = 16\npatch_cells = 64\n"
                             "max_level = 2"),
    "edge": Case("edge", 16, "[mesh]\ngrid_file = 'grid.h5'\nperiod = 64\nrefinement_threshold = 0.02\n"
                             "x_patches = 8\nx_patch_cells = 16\ny_patches = 64\ny_patch_cells = 4\nz_cells = 64"),
}
CASES = SUITE | {"heat32": Case("nudge_heat", 30, "patch_cells = 32")}


def create_inputs(case: Case, directory: Path) -> None:
    (directory / "input.toml").write_text(case.input_text)
    (directory / "secret").touch(mode=0o600)
    (directory / "secret").write_text(secrets.token_hex(32))
    if case.program == "edge":
        run_command([sys.executable, REPOSITORY / "examples/edge/create_grid.py", "grid.h5", "--width", 128,
                     "--line-length", 32000], str(directory))


def allocate_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]
    return ports


def list_worker_counts(options: argparse.Namespace) -> list[int]:
    return [options.workers] + [options.other_workers or options.workers] * (options.nodes - 1)


def run_cluster(options: argparse.Namespace, program: Path, problem: list[object], directory: Path,
                observe_run: Callable[[int], None] | None = None) -> tuple[Report, str]:
    """Returns the report and the digests. `directory` holds the inputs. `observe_run` gets the first node's port."""
    ports = allocate_ports(options.nodes)
    worker_counts = list_worker_counts(options)
    with tempfile.TemporaryDirectory(dir=directory) as run_directory, contextlib.ExitStack() as stack:
        data_directories = [Path(run_directory, f"node{index}") for index in range(options.nodes)]
        log = stack.enter_context(tempfile.TemporaryFile("a+"))
        nodes = []
        for index, (port, data_directory) in enumerate(zip(ports, data_directories)):
            # Nodes use shared memory instead of TCP if they advertise the address on which they listen.
            command = [program, "node", *problem, "--new-run", "--listen", f"127.0.0.1:{port}", "--advertise",
                       f"localhost:{port}", "--join", ",".join(f"localhost:{peer_port}" for peer_port in ports),
                       "--failure-domain", f"host{index}", "--secret-file", "secret", "--data-dir", data_directory,
                       "--workers", worker_counts[index], "--keep-last", 2, "--policy", options.policy, "--report",
                       data_directory.with_suffix(".json")]
            if options.pin:
                command += ["--pin", "--first-core", sum(worker_counts[:index])]
            node = subprocess.Popen(list(map(str, command)), cwd=directory, stdout=subprocess.DEVNULL, stderr=log)
            nodes.append(stack.enter_context(node))
            stack.callback(node.kill)
        if observe_run:
            observe_run(ports[0])
        exit_codes = [node.wait(options.timeout) for node in nodes]
        if any(exit_codes):
            log.seek(0)
            raise SystemExit(f"the nodes of {program} exited with {exit_codes}:\n{log.read()[-2000:]}")
        report: Report = json.loads(data_directories[0].with_suffix(".json").read_text())
        digests = run_command([program, "watch", "--data-dir", *data_directories], str(directory))
    return report, digests


def list_problem_arguments(options: argparse.Namespace, case: Case) -> list[object]:
    return ["input.toml", "--scale", sum(list_worker_counts(options)), "--steps", options.steps or case.step_count,
            "--commit-interval", options.commit_interval]


def compute_reference_digests(program: Path, problem: list[object], directory: str) -> str:
    return run_command([program, "reference", *problem, "--cost-scale", 0, "--threads", len(os.sched_getaffinity(0))],
                       directory)


def measure_case(options: argparse.Namespace, case: Case) -> list[list[Report]]:
    """Returns the reports of each of `options.bin_dir`. The first build computes the reference."""
    problem = list_problem_arguments(options, case)
    programs = [bin_directory.resolve() / case.program for bin_directory in options.bin_dir]
    reports: list[list[Report]] = [[] for _ in programs]
    with tempfile.TemporaryDirectory(dir=options.data_root) as directory:
        create_inputs(case, Path(directory))
        expected_digests = compute_reference_digests(programs[0], problem, directory)
        for _ in range(options.repeats):
            for program, program_reports in zip(programs, reports):
                report, digests = run_cluster(options, program, [*problem, "--cost-scale", options.cost_scale],
                                              Path(directory))
                if not digests or digests != expected_digests:
                    raise SystemExit(f"the digests of {program} differ from the reference's")
                program_reports.append(report | {"step_ms": 1e3 * report["wall_s"] / report["steps_committed"],
                                                 "task_fraction": 1 - report["lost_fraction"],
                                                 "peak_mib": report["peak_rss_bytes_max"] / 2**20})
    return reports


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("cases", nargs="*", default=list(SUITE), metavar="CASE",
                        help=f"one of {', '.join(CASES)}, or WORKLOAD_FILE:STEPS; by default all but heat32")
    parser.add_argument("--bin-dir", type=Path, nargs="+", default=[REPOSITORY / "build/bin"])
    parser.add_argument("--nodes", type=int, default=3, help="at least 3, which a commit needs")
    parser.add_argument("--workers", type=int, default=10, help="per node")
    parser.add_argument("--other-workers", type=int, help="replaces --workers on all nodes but the first")
    parser.add_argument("--steps", type=int, help="replaces the step count of each case")
    parser.add_argument("--commit-interval", type=int, default=1)
    parser.add_argument("--cost-scale", type=float, default=1, help="multiplies the task times of workload files")
    parser.add_argument("--policy", default="tiles")
    parser.add_argument("--pin", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=600, help="for each run, in seconds")
    parser.add_argument("--data-root", default="/dev/shm", help="where the data directories are created")
    return parser


def find_case(name: str) -> Case:
    if name in CASES:
        return CASES[name]
    path, _, step_count = name.rpartition(":")
    if not step_count.isdigit() or not Path(path).is_file():
        raise SystemExit(f"the case {name} is neither WORKLOAD_FILE:STEPS nor one of {', '.join(CASES)}")
    return load_workload(os.path.abspath(path), int(step_count))


def main() -> None:
    options = create_parser(__doc__).parse_args()
    cases = {name: find_case(name) for name in options.cases}
    median_times_ms: list[list[float]] = [[] for _ in options.bin_dir]
    print_header(["case", "build", "ms per step", "in tasks", "idle", "peak MiB"])
    for name, case in cases.items():
        for bin_directory, reports, times_ms in zip(options.bin_dir, measure_case(options, case), median_times_ms):
            times_ms.append(statistics.median(report["step_ms"] for report in reports))
            print_row([name, bin_directory, format_spread(reports, "step_ms", ".1f"),
                       format_spread(reports, "task_fraction", ".0%"), format_spread(reports, "idle_fraction", ".0%"),
                       format_spread(reports, "peak_mib", ".0f")])
    for bin_directory, times_ms in zip(options.bin_dir, median_times_ms):
        print_row(["geometric mean", bin_directory, f"{statistics.geometric_mean(times_ms):.1f}", "", "", ""])


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Runs Nudge, its barrier policy and the MPI peers alternately on the same pinned cores, and compares them."""

import argparse
import json
import os
import platform
import statistics
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
NUDGE_OPTIONS: dict[str, list[str]] = {
    "nudge": [], "nudge-3-nodes": [], "baseline": [], "barrier": ["--policy", "barrier"], "none": ["--policy", "none"]}
PEER_OPTIONS = {
    "mpi-hilbert": ["--mapping", "hilbert"],
    "mpi-hilbert-by-cost": ["--mapping", "hilbert-by-cost"],
    "mpi-cyclic": ["--mapping", "cyclic"],
}
CHARM_OPTIONS = ["segments=100", "period=1", "load=last", "+LBObjOnly", "+balancer", "RefineLB"]
# Shared memory only. Ranks pin themselves, and busy-wait as they would with one rank per core.
MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "pml", "ob1",
          "--mca", "btl", "self,vader", "--mca", "mpi_yield_when_idle", "0"]

Report = dict[str, Any]


class BenchmarkError(Exception):
    """A run failed or gave a wrong answer."""


@dataclass
class Benchmark:
    """The runs of one workload."""

    workload: Path
    options: argparse.Namespace

    def get_workload_arguments(self, cost_scale: float) -> list[str]:
        step_arguments = ["--steps", str(self.options.steps)] if self.options.steps else []
        return [str(self.workload), "--scale", str(len(self.options.cpus)), "--cost-scale", str(cost_scale),
                *step_arguments]

    def run_command(self, command: list[str]) -> str:
        """Returns the standard output. On a timeout, SIGTERM lets the launcher stop its own processes."""
        result = subprocess.run(
            ["timeout", "--foreground", "--kill-after=20", str(self.options.timeout), "taskset", "--cpu-list",
             format_cpus(self.options.cpus), *command], capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if result.returncode != 0:
            raise BenchmarkError(f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr[-2000:]}")
        return result.stdout

    def get_program(self, contender: str) -> Path:
        if contender == "baseline":
            return self.options.baseline_program
        return self.options.bin_dir / ("nudge" if contender in NUDGE_OPTIONS else "mpi_peer")

    def get_commit_arguments(self) -> list[str]:
        return ["--commit-interval", str(self.options.commit_interval)] if self.options.commit_interval else []

    def compute_expected_answer(self, contender: str) -> str:
        """Both forms come from Nudge's reference: the digests of all steps, or a checksum of the final state."""
        arguments = ["--reference"] if contender not in NUDGE_OPTIONS else [
            "reference", "--threads", str(len(self.options.cpus)), *self.get_commit_arguments()]
        return self.run_command([str(self.get_program(contender)), *arguments, *self.get_workload_arguments(0)]).strip()

    def run_nudge(self, contender: str) -> tuple[Report, str]:
        worker_count = len(self.options.cpus) // 3 if contender == "nudge-3-nodes" else self.options.workers
        with tempfile.TemporaryDirectory(prefix="nudge-benchmark-", dir=self.options.data_root) as directory:
            report_path = Path(directory, "report.json")
            digests = self.run_command([
                str(self.get_program(contender)), "run", *self.get_workload_arguments(self.options.cost_scale),
                "--nodes", str(len(self.options.cpus) // worker_count), "--workers", str(worker_count),
                "--pin", "--keep-last", "2", "--data-dir", f"{directory}/data", "--report", str(report_path),
                *self.get_commit_arguments(), *NUDGE_OPTIONS[contender]])
            return json.loads(report_path.read_text()), digests.strip()

    def run_peer(self, contender: str) -> tuple[Report, str]:
        report = json.loads(self.run_command([
            *MPIRUN, "-n", str(len(self.options.cpus)), str(self.get_program(contender)),
            *self.get_workload_arguments(self.options.cost_scale), "--cpus", format_cpus(self.options.cpus),
            "--repartition-interval", str(self.options.repartition_interval), *PEER_OPTIONS[contender]]))
        return report, report["checksum"]

    def run_charm(self) -> tuple[Report, str]:
        step_arguments = [f"steps={self.options.steps}"] if self.options.steps else []
        output = self.run_command([
            *MPIRUN, "-n", str(len(self.options.cpus)), str(self.options.bin_dir / "charm_stencil"),
            f"workload={self.workload}", f"cost_scale={self.options.cost_scale}", *step_arguments, *CHARM_OPTIONS,
            "+pemap", format_cpus(self.options.cpus)])
        report = json.loads(next(line for line in output.splitlines() if line.startswith("{")))
        return report, report["checksum"]

    def run_contender(self, contender: str) -> tuple[Report, str]:
        if contender in NUDGE_OPTIONS:
            return self.run_nudge(contender)
        return self.run_charm() if contender == "charm" else self.run_peer(contender)

    def supports_peers(self) -> bool:
        settings = tomllib.loads(self.workload.read_text(encoding="utf-8-sig"))
        steps = settings.get("steps", {})
        is_refined = any(flare.get("refine_levels") for flare in settings.get("flares", []))
        return not (is_refined or any(steps.get("solver_iterations", [])) or steps.get("retry_probability"))

    def measure_contenders(self) -> dict[str, list[Report]]:
        """Returns the report of each run by contender. Raises BenchmarkError if an answer is wrong."""
        contenders = [name for name in self.options.contenders if name in NUDGE_OPTIONS or self.supports_peers()]
        contenders_by_program = {self.get_program(name): name for name in contenders}
        answers = {program: self.compute_expected_answer(name) for program, name in contenders_by_program.items()}
        reports: dict[str, list[Report]] = {name: [] for name in contenders}
        for repeat in range(1, self.options.repeats + 1):
            for name in contenders:
                report, answer = self.run_contender(name)
                if answer != answers[self.get_program(name)]:
                    raise BenchmarkError(f"{name} gave another answer than the reference on {self.workload}")
                reports[name].append(report)
                print(f"{self.workload.stem} {name} run {repeat}: {report['wall_s']:.1f} s, "
                      f"{report['lost_fraction']:.1%} lost", file=sys.stderr)
        return reports


def format_cpus(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


def parse_cpus(text: str) -> list[int]:
    """Parses a list such as 0-3,8."""
    ranges = [part.split("-") for part in text.split(",")]
    return sorted({cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)})


def format_spread(reports: list[Report], key: str, number_format: str) -> str:
    values = [report[key] for report in reports]
    spread = (statistics.median(values), min(values), max(values))
    return "{} ({} to {})".format(*(format(value, number_format) for value in spread))


def print_table(results: dict[str, dict[str, list[Report]]]) -> None:
    print("| workload | contender | steps per hour, median (range) | lost time, median (range) |\n|---|---|---|---|")
    for workload, reports_by_contender in results.items():
        for contender, reports in reports_by_contender.items():
            print(f"| {workload} | {contender} | {format_spread(reports, 'steps_per_hour', ',.0f')} "
                  f"| {format_spread(reports, 'lost_fraction', '.1%')} |")


def describe_machine() -> str:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    names = [line.split(":", 1)[1].strip() for line in lines if line.startswith("model name")]
    return f"{names[0] if names else platform.machine()}, {os.cpu_count()} CPUs, Linux {platform.release()}"


def parse_options() -> argparse.Namespace:
    available_cpus = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", type=Path, default=sorted(REPOSITORY.glob("workloads/*.toml")))
    parser.add_argument("--cpus", type=parse_cpus, default=available_cpus[-24:],
                        help="such as 0-23: one worker or MPI rank each (default: the last 24)")
    parser.add_argument("--workers", type=int, default=1, help="per Nudge node")
    parser.add_argument("--contenders", type=lambda text: text.split(","), default=["nudge", "barrier", *PEER_OPTIONS],
                        help="comma-separated, from: " + ", ".join([*NUDGE_OPTIONS, *PEER_OPTIONS, "charm"]))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--steps", type=int, help="overrides steps.count")
    parser.add_argument("--cost-scale", type=float, default=1.0)
    parser.add_argument("--commit-interval", type=int, help="steps, for Nudge")
    parser.add_argument("--repartition-interval", type=int, default=1, help="steps, for mpi-hilbert-by-cost")
    parser.add_argument("--timeout", type=int, default=1800, help="seconds per run")
    parser.add_argument("--bin-dir", type=Path, default=REPOSITORY / "build/bin")
    parser.add_argument("--baseline-program", type=Path, help="the nudge program of another commit, for baseline")
    parser.add_argument("--data-root", type=Path, default=REPOSITORY / "build",
                        help="a directory on the disk that Nudge commits to")
    parser.add_argument("--output", type=Path, help="a JSON file for the report of every run, as plot.py reads it")
    options = parser.parse_args()
    if unknown_names := sorted(set(options.contenders) - {*NUDGE_OPTIONS, *PEER_OPTIONS, "charm"}):
        parser.error(f"unknown contenders: {', '.join(unknown_names)}")
    if not options.cpus or not set(options.cpus) <= set(available_cpus):
        parser.error(f"--cpus must be a subset of {format_cpus(available_cpus)}")
    if options.repeats < 1 or options.workers < 1 or len(options.cpus) % options.workers != 0:
        parser.error("--repeats must be at least 1, and --workers must divide the number of CPUs")
    if NUDGE_OPTIONS.keys() & options.contenders and len(options.cpus) < 3 * options.workers:
        parser.error(f"Nudge needs 3 nodes to commit, so at least {3 * options.workers} CPUs")
    if "nudge-3-nodes" in options.contenders and len(options.cpus) % 3 != 0:
        parser.error("nudge-3-nodes needs a multiple of 3 CPUs")
    if "baseline" in options.contenders and not options.baseline_program:
        parser.error("baseline needs --baseline-program")
    return options


def main() -> None:
    options = parse_options()
    results: dict[str, dict[str, list[Report]]] = {}
    document = {"machine": describe_machine(), "cpus": options.cpus, "arguments": sys.argv[1:], "results": results}
    try:
        for workload in options.workloads:
            results[workload.stem] = Benchmark(workload, options).measure_contenders()
            if options.output:
                options.output.write_text(json.dumps(document, indent=1) + "\n")
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    finally:
        print_table(results)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Shows where the time of the cases of many_core_suite.py goes, with the cold start apart from the later steps.

It samples all cores with `perf`, so it needs an idle machine and root, or kernel.perf_event_paranoid = -1. A second run
is traced, and shows when the workers finish a step. Both are checked against the reference.
"""

import argparse
import collections
import json
import re
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from compare_kernels import run_command
from many_core_suite import (Case, Report, compute_reference_digests, create_inputs, create_parser, find_case,
                             list_problem_arguments, list_worker_counts, run_cluster)

SAMPLES_PER_SECOND = 997
COLD_STEP_COUNT = 2
TRACED_STEP_COUNT = 4
WORKER_THREAD = "nudge-worker"
# The first match names the activity of a worker's sample. The patterns see the symbols of its stack, innermost first.
WORKER_ACTIVITIES = {
    "polling": r"sched_yield|poll_for_wake_up|sem_getvalue|try_lock_polling|PollingLock|"
               r"run_worker|clock_gettime|^\[vdso",
    "page faults": r"page_fault",
    "other system calls": r"do_syscall_64|asm_sysvec",
    "codec and hashes": r"XXH|xxhash|LZ4|ZSTD|HUF_|FSE_|pack_words|_differences|_planes|compress_chunk|decode_frame",
}


@dataclass(frozen=True)
class Sample:
    time_s: float
    core: int
    thread_name: str
    symbols: list[str]


def wait_for_port(port: int, timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.002)
    raise SystemExit(f"no node listens on port {port} after {timeout_s} s")


class CaseRunner:
    def __init__(self, options: argparse.Namespace, case: Case, program: Path, directory: Path) -> None:
        self.options, self.program, self.directory = options, program, directory
        self.problem = list_problem_arguments(options, case)
        create_inputs(case, directory)
        self.expected_digests = compute_reference_digests(program, self.problem, str(directory))

    def run_with_watcher(self, on_commit: Callable[[list[str]], None]) -> Report:
        """`on_commit` gets the options with which a subcommand reaches the cluster."""
        def watch_commits(port: int) -> None:
            wait_for_port(port, self.options.timeout)
            cluster = ["--connect", f"localhost:{port}", "--secret-file", "secret"]
            with subprocess.Popen([self.program, "watch", *cluster], cwd=self.directory, stdout=subprocess.PIPE,
                                  stderr=subprocess.DEVNULL) as watcher:
                for _ in watcher.stdout or ():
                    on_commit(cluster)

        problem = [*self.problem, "--cost-scale", self.options.cost_scale]
        report, digests = run_cluster(self.options, self.program, problem, self.directory, watch_commits)
        if not digests or digests != self.expected_digests:
            raise SystemExit(f"the digests of {self.program} differ from the reference's")
        return report

    def profile_run(self) -> tuple[Report, list[float], list[Sample]]:
        """Returns the report, the monotonic time of each commit, and the samples."""
        commit_times_s: list[float] = []
        # `cat` ends the recording when its input is closed, and its echo shows that the recording has begun.
        command = (f"perf record --quiet --no-buildid --all-cpus --event cpu-clock --freq {SAMPLES_PER_SECOND} "
                   "--clockid CLOCK_MONOTONIC -g --kernel-callchains --output perf.data -- cat")
        with subprocess.Popen(command.split(), cwd=self.directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              text=True) as perf:
            print(file=perf.stdin, flush=True)
            if not perf.stdout or not perf.stdout.readline():
                raise SystemExit("`perf record` failed")
            report = self.run_with_watcher(lambda _: commit_times_s.append(time.monotonic()))
        return report, commit_times_s, read_samples(self.directory)

    def trace_run(self, first_step: int) -> list[list[float]]:
        """Returns for each traced step the sorted times, in ms, at which the workers ended their last job of it."""
        path = self.directory / "trace.json"
        path.unlink(missing_ok=True)

        def request_trace(cluster: list[str]) -> None:
            if not path.exists():
                run_command([self.program, "trace", *cluster, "--from", first_step, "--steps", TRACED_STEP_COUNT,
                             "--output", path], str(self.directory))

        self.run_with_watcher(request_trace)
        end_times: dict[int, dict[int, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
        for event in json.loads(path.read_text())["traceEvents"]:
            if event["ph"] == "X":
                times_by_worker = end_times[event["args"]["step"]]
                times_by_worker[event["tid"]] = max(times_by_worker[event["tid"]], (event["ts"] + event["dur"]) / 1e3)
        return [sorted(end_times[step].values()) for step in sorted(end_times)]


def read_samples(directory: Path) -> list[Sample]:
    def print_samples(*arguments: str) -> str:
        return run_command(["perf", "script", "--input", "perf.data", "--fields", "comm,cpu,time,ip,sym,dso",
                            *arguments], str(directory))

    # A sample in user mode has no stack, so its symbol is printed only without the stacks.
    lines = print_samples("--hide-call-graph").splitlines()
    stacks = re.split(r"^\S.*\n", print_samples(), flags=re.MULTILINE)[1:]
    samples = []
    for line, stack in zip(lines, stacks, strict=True):
        if match := re.match(r"\s*(.*?)\s+\[(\d+)]\s+(\d+\.\d+):\s+\w+ (.*) \((.*)\)", line):
            symbol = Path(match[5]).name if match[4] == "[unknown]" else match[4]
            callers = re.findall(r"\w+ (.*)", stack)
            samples.append(Sample(float(match[3]), int(match[2]), match[1], [symbol, *callers]))
    return samples


def classify_sample(sample: Sample, program_name: str) -> str | None:
    if sample.thread_name == WORKER_THREAD:
        stack = "\n".join(sample.symbols)
        return next((name for name, pattern in WORKER_ACTIVITIES.items() if re.search(pattern, stack)), "computing")
    return {"nudge-link": "sending", "nudge-disk": "writing", program_name[:15]: "event loop"}.get(sample.thread_name)


def print_phase(name: str, samples: list[Sample], program_name: str, core_seconds: float, symbol_count: int) -> None:
    activities = [(classify_sample(sample, program_name), sample.symbols[0]) for sample in samples]
    counts = collections.Counter(activity for activity, _ in activities if activity)
    total_count = core_seconds * SAMPLES_PER_SECOND
    shares = [f"{activity} {100 * count / total_count:.1f}" for activity, count in sorted(counts.items())]
    print(f"  {name}, % of the cores:", ", ".join(shares) + f", asleep {100 * (1 - counts.total() / total_count):.1f}")
    for (activity, symbol), count in collections.Counter(a for a in activities if a[0]).most_common(symbol_count):
        print(f"    {100 * count / total_count:.1f} {activity}: {symbol}")


def print_profile(runner: CaseRunner) -> None:
    report, commit_times_s, samples = runner.profile_run()
    step_count = report["steps_committed"]
    warm_s, end_s = commit_times_s[COLD_STEP_COUNT - 1], commit_times_s[-1]
    start_s = end_s - report["wall_s"]
    later_step_count = step_count - COLD_STEP_COUNT * runner.options.commit_interval
    print(f"  ms: {1e3 * report['wall_s'] / step_count:.1f} a step, {1e3 * (warm_s - start_s):.0f} to commit "
          f"{COLD_STEP_COUNT}, {1e3 * (end_s - warm_s) / later_step_count:.1f} a later step, longest commit gap "
          f"{1e3 * report['commit_gap_s_max']:.0f}")
    print(f"  per step: {1e3 * report['task_cpu_s'] / step_count:.0f} ms in tasks, "
          f"{report['committed_bytes'] / step_count / 1e6:.0f} MB of state, "
          f"{report['stored_bytes'] / step_count / 1e6:.0f} MB stored")
    print("  workers' waits, %:", ", ".join(f"{cause} {100 * share:.1f}"
                                            for cause, share in report["wait_fractions"].items()))
    core_count = sum(list_worker_counts(runner.options))
    for name, begin_s, phase_end_s, symbol_count in [("cold", start_s, warm_s, 0),
                                                     ("later", warm_s, end_s, runner.options.symbols)]:
        print_phase(name, [sample for sample in samples if begin_s <= sample.time_s < phase_end_s],
                    runner.program.name, core_count * (phase_end_s - begin_s), symbol_count)


def print_step_ends(runner: CaseRunner, step_count: int) -> None:
    steps = runner.trace_run(step_count // 2)
    medians_ms = [statistics.median(times[(percent * len(times) - 1) // 100] - previous_times[-1]
                                    for previous_times, times in zip(steps, steps[1:])) for percent in (50, 90, 100)]
    print("  ms after the previous step's end until 50, 90 and 100% of the workers have ended a traced step:",
          ", ".join(f"{time_ms:.1f}" for time_ms in medians_ms))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--symbols", type=int, default=0, help="lists this many of the most frequent symbols")
    parser.add_argument("--trace", action=argparse.BooleanOptionalAction, default=True)
    options = parser.parse_args()
    for name in options.cases:
        case = find_case(name)
        for bin_directory in options.bin_dir:
            with tempfile.TemporaryDirectory(dir=options.data_root) as directory:
                runner = CaseRunner(options, case, bin_directory.resolve() / case.program, Path(directory))
                for _ in range(options.repeats):
                    print(f"{name}, {bin_directory}")
                    print_profile(runner)
                    if options.trace:
                        print_step_ends(runner, options.steps or case.step_count)


if __name__ == "__main__":
    main()

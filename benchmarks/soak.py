#!/usr/bin/python3
"""Runs a long campaign as a sequence of jobs under faults, checks every digest, and prints each job's resource use.

Jobs use 3 to 5 nodes, and end in turn with SIGTERM, with SIGKILL, or with SIGTERM and the loss of all local disks.
Within a job, nodes other than the first are killed and restarted, and a `watch` client never has its output read.
"""

import argparse
import json
import os
import random
import resource
import select
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from nudge_program import REPOSITORY, add_program_options, print_header, print_row, run_nudge

NODE_COUNTS = [3, 5, 4, 3]
ENDINGS = ["SIGTERM", "SIGKILL", "disk loss"]
EXIT_RESUMABLE = 75
POLL_INTERVAL_S = 0.01
PROGRESS_TIMEOUT_S = 180
MEBIBYTE = 1 << 20
# Nodes use only TCP under any limit of the address space. This one is never reached.
ADDRESS_SPACE_LIMIT_BYTES = 1 << 46
OTHER_FILE_PATTERNS = ["*.json", "node*.log", "std*.log", "control*", "timeline"]
COLUMNS = ["steps", "nodes", "after", "restart, s", "reprint, s", "stop, s", "steps/s", "longest gap, s",
           "RSS early, MiB", "RSS late, MiB", "descriptors", "threads", "segments, MiB", "history, MiB",
           "other files, MiB"]


@dataclass
class Sample:
    """The resources of one node. The table shows the first node, whose process lives as long as the job."""

    rss_bytes: int
    private_bytes: int  # The part of rss_bytes that is neither shared with other nodes nor mapped from a file.
    descriptor_count: int
    thread_count: int
    segment_bytes: int
    history_bytes: int
    other_bytes: int


def sum_file_sizes(directory: Path, pattern: str) -> int:
    total_bytes = 0
    for path in directory.rglob(pattern):
        with suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return total_bytes


def sample_node(node: dict[str, Any]) -> Sample:
    process, directory = Path(f"/proc/{node['pid']}"), Path(node["data_dir"])
    segment_bytes, history_bytes = sum_file_sizes(directory, "*.segment"), sum_file_sizes(directory, "commits-*")
    other_bytes = sum(sum_file_sizes(directory, pattern) for pattern in OTHER_FILE_PATTERNS)
    rss_bytes, shared_bytes = (int(page_count) * os.sysconf("SC_PAGE_SIZE")
                               for page_count in (process / "statm").read_text().split()[1:3])
    return Sample(rss_bytes, rss_bytes - shared_bytes, len(os.listdir(process / "fd")),
                  len(os.listdir(process / "task")), segment_bytes, history_bytes, other_bytes)


def append_samples(path: Path, step: int, nodes: list[dict[str, Any]]) -> None:
    with path.open("a") as output:
        for node in nodes:
            print(json.dumps({"step": step, "name": node["name"], "pid": node["pid"]} | asdict(sample_node(node))),
                  file=output)


def read_last_step(path: Path) -> int:
    with path.open("rb") as output:
        output.seek(max(path.stat().st_size - 256, 0))
        complete_lines = output.read().split(b"\n")[:-1]
    return int(complete_lines[-1].split()[1]) if complete_lines else 0


class Job:
    """One invocation of `nudge run`. `processes` ends everything that it starts."""

    def __init__(self, options: argparse.Namespace, directory: Path, node_count: int, processes: ExitStack) -> None:
        self.options, self.directory, self.processes = options, directory, processes
        self.output_path = directory / "run.out"
        self.longest_gap_s = 0.0
        self.restarted_nodes: list[subprocess.Popen[bytes]] = []
        with self.output_path.open("w") as stdout, (directory / "run.err").open("w") as stderr:
            self.run = self.start_process(
                [options.program, "run", *format_workload_arguments(options), "--cost-scale", options.cost_scale,
                 "--nodes", node_count, "--workers", options.workers, "--data-dir", directory / "cluster",
                 "--keep-last", 2, "--keep-every", options.keep_every, "--archive", directory / "archive"],
                stdout, stderr)

    def start_process(self, argv: list[object], stdout: Any = subprocess.DEVNULL,
                      stderr: Any = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        process = self.processes.enter_context(subprocess.Popen(list(map(str, argv)), stdout=stdout, stderr=stderr))
        self.processes.callback(process.kill)
        return process

    def wait_for_commit(self, step: int) -> None:
        """Uses `watch`: `run` first prints all earlier steps again, and `status` waits for the count of copies."""
        argv = [self.options.program, "watch", "--from", step, "--data-dir", self.directory / "cluster"]
        deadline = time.monotonic() + PROGRESS_TIMEOUT_S
        while self.run.poll() is None and time.monotonic() < deadline:
            # It exits without output until the nodes have started.
            with subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as client:
                assert client.stdout
                has_step = select.select([client.stdout], [], [], PROGRESS_TIMEOUT_S)[0] and client.stdout.readline()
                client.kill()
            if has_step:
                return
            time.sleep(POLL_INTERVAL_S)
        raise SystemExit(f"step {step} was not committed, exit code {self.run.poll()}; see {self.directory}")

    def wait_for_step(self, step: int) -> None:
        seen_step, seen_time = read_last_step(self.output_path), time.monotonic()
        while seen_step < step:
            time.sleep(POLL_INTERVAL_S)
            exit_code, last_step, now = self.run.poll(), read_last_step(self.output_path), time.monotonic()
            self.longest_gap_s = max(self.longest_gap_s, now - seen_time)
            if last_step > seen_step:
                seen_step, seen_time = last_step, now
            elif exit_code is not None or now - seen_time > PROGRESS_TIMEOUT_S:
                raise SystemExit(f"no commit after step {seen_step}, exit code {exit_code}; see {self.directory}")

    def restart_node(self, node: dict[str, Any]) -> None:
        exit_descriptor = os.pidfd_open(node["pid"])
        signal.pidfd_send_signal(exit_descriptor, signal.SIGKILL)
        wait_for_exit(exit_descriptor)
        self.restarted_nodes.append(self.start_process(node["argv"]))
        node["pid"] = self.restarted_nodes[-1].pid

    def end_run(self, ending: str, nodes: list[dict[str, Any]]) -> None:
        if ending == "SIGKILL":
            exit_descriptors = [os.pidfd_open(node["pid"]) for node in nodes]
            for process in [self.run, *self.restarted_nodes]:
                process.kill()
            for descriptor in exit_descriptors:
                wait_for_exit(descriptor)
            return
        if ending != "finish":
            self.run.terminate()
        if self.run.wait(PROGRESS_TIMEOUT_S) not in (0, EXIT_RESUMABLE):
            raise SystemExit(f"the run exited with {self.run.returncode}; see {self.directory}")


def wait_for_exit(pid_descriptor: int) -> None:
    select.select([pid_descriptor], [], [])
    os.close(pid_descriptor)


def format_workload_arguments(options: argparse.Namespace) -> list[object]:
    return [options.workload, "--scale", options.scale, "--steps", options.steps]


def check_output(source: str, output: bytes, reference_path: Path) -> None:
    with reference_path.open("rb") as reference:
        if reference.read(len(output)) != output:
            raise SystemExit(f"the output of {source} differs from {reference_path}")


def read_stored_step(options: argparse.Namespace, directory: Path) -> int:
    """Returns the step from which the next job resumes. After SIGKILL, it may exceed the last one printed."""
    for path in (directory / "cluster", directory / "archive"):
        if path.exists():
            return int(json.loads(run_nudge(options, "status", "--json", "--data-dir", path))["committed_step"])
    return 0


def run_job(options: argparse.Namespace, directory: Path, index: int, first_step: int) -> tuple[int, bytes]:
    """Prints a row of the table. Returns the last step printed, and the output of the stalled client."""
    node_count = NODE_COUNTS[index % len(NODE_COUNTS)]
    ending = "finish" if index == options.jobs - 1 else ENDINGS[index % len(ENDINGS)]
    end_step = max(options.steps * (index + 1) // options.jobs, first_step)
    stored_step = read_stored_step(options, directory)
    with ExitStack() as processes:
        start_time = time.monotonic()
        job = Job(options, directory, node_count, processes)
        job.wait_for_commit(max(first_step, stored_step + 1))
        resume_time = time.monotonic()
        job.wait_for_step(first_step)
        reprint_time, job.longest_gap_s = time.monotonic(), 0
        nodes = json.loads((directory / "cluster/cluster.json").read_text())["nodes"]
        client = job.start_process([options.program, "watch", "--data-dir", directory / "cluster"], subprocess.PIPE)
        samples = []
        for kill_index in range(options.kills):
            job.wait_for_step(first_step + (end_step - first_step) * (kill_index + 1) // (options.kills + 1))
            samples.append(sample_node(nodes[0]))
            if options.samples:
                append_samples(options.samples, read_last_step(job.output_path), nodes)
            job.restart_node(random.choice(nodes[1:]))
        job.wait_for_step(end_step)
        client.kill()
        client_output = client.communicate()[0]
        end_time = time.monotonic()
        job.end_run(ending, nodes)
        stop_duration_s = time.monotonic() - end_time
    if ending == "disk loss":
        shutil.rmtree(directory / "cluster")

    last_step, late = read_last_step(job.output_path), samples[-1]
    print_row([f"{first_step}-{last_step}", node_count, ENDINGS[(index - 1) % len(ENDINGS)] if index else "",
               f"{resume_time - start_time:.2f}", f"{reprint_time - start_time:.2f}", f"{stop_duration_s:.2f}",
               f"{(end_step - first_step) / (end_time - resume_time):.0f}", f"{job.longest_gap_s:.2f}",
               samples[0].rss_bytes // MEBIBYTE, late.rss_bytes // MEBIBYTE, late.descriptor_count, late.thread_count,
               *(f"{size / MEBIBYTE:.1f}" for size in (late.segment_bytes, late.history_bytes, late.other_bytes))])
    return last_step, client_output


def check_archive(options: argparse.Namespace, directory: Path, reference_path: Path) -> None:
    run_nudge(options, "verify", "--archive", directory / "archive")
    if run_nudge(options, "watch", "--archive", directory / "archive") != reference_path.read_text():
        raise SystemExit(f"the digests in the archive differ from {reference_path}")


def run_campaign(options: argparse.Namespace, directory: Path) -> None:
    reference_path = directory / "reference.out"
    reference_path.write_text(run_nudge(options, "reference", *format_workload_arguments(options), "--cost-scale", 0))
    print_header(COLUMNS)
    last_step = 0
    for index in range(options.jobs):
        last_step, client_output = run_job(options, directory, index, last_step + 1)
        check_output("run", (directory / "run.out").read_bytes(), reference_path)
        check_output("watch", client_output, reference_path)
    check_archive(options, directory, reference_path)
    print(f"all {last_step} digests equal the reference's")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default=REPOSITORY / "benchmarks/soak.toml")
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--steps", type=int, default=1_000_000)
    parser.add_argument("--jobs", type=int, default=10)
    parser.add_argument("--kills", type=int, default=5, help="per job, at least 1")
    parser.add_argument("--keep-every", type=int, default=1000)
    parser.add_argument("--workers", type=int, default=1, help="per node")
    parser.add_argument("--cost-scale", type=float, default=0, help="above 0, uneven tasks cause loans and moves")
    parser.add_argument("--tcp", action="store_true", help="link the nodes by TCP instead of shared memory")
    parser.add_argument("--samples", type=Path, help="append every node's resources before each kill, as JSON lines")
    add_program_options(parser)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.tcp:
        resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE_LIMIT_BYTES, ADDRESS_SPACE_LIMIT_BYTES))
    directory = Path(tempfile.mkdtemp(prefix="soak-", dir=options.scratch_dir))
    run_campaign(options, directory)
    shutil.rmtree(directory)  # It is kept after a failure.


if __name__ == "__main__":
    main()

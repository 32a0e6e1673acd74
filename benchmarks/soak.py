#!/usr/bin/python3
"""Runs many small steps on real processes, with kills, a stalled client and resumes on other node counts.

Prints the resource use of each invocation, and checks every digest against the reference.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

NODE_COUNTS = [4, 5, 4, 3, 5]
WORKLOAD = """
[mesh]
patches_per_node = 2
patch_cells = 4
fields = 1
halo_width = 1
regrid_interval = 8

[steps]
dt_reduction = "lagged"

[[flares]]
area_fraction = 0.05
count = 1
refine_levels = 1
speed = 0.05
"""


@dataclass
class Maxima:
    """Over the nodes and the samples of one invocation."""

    rss_bytes: int = 0
    descriptor_count: int = 0
    thread_count: int = 0
    segment_bytes: int = 0
    log_bytes: int = 0

    def sample_node(self, pid: int, data_directory: Path) -> None:
        with contextlib.suppress(OSError):
            resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
            self.rss_bytes = max(self.rss_bytes, resident_pages * os.sysconf("SC_PAGESIZE"))
            self.descriptor_count = max(self.descriptor_count, len(os.listdir(f"/proc/{pid}/fd")))
            self.thread_count = max(self.thread_count, len(os.listdir(f"/proc/{pid}/task")))
            self.segment_bytes = max(self.segment_bytes, sum_file_sizes(data_directory, "*.segment"))
            self.log_bytes = max(self.log_bytes, sum_file_sizes(data_directory, "commits-*"))


def sum_file_sizes(directory: Path, pattern: str) -> int:
    return sum(path.stat().st_size for path in directory.glob(pattern))


def disturb_and_sample(run: subprocess.Popen[bytes], program: str, data_directory: Path, kill_interval_s: float,
                       node_count: int) -> tuple[Maxima, int]:
    """Returns the maxima and the number of kills, once `run` has ended."""
    time.sleep(3)
    nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"][:node_count]
    client = subprocess.Popen([program, "watch", "--data-dir", data_directory], stdout=subprocess.DEVNULL)
    time.sleep(1)
    client.send_signal(signal.SIGSTOP)
    children = [client]
    maxima = Maxima()
    next_kill_time = time.monotonic() + kill_interval_s
    while run.poll() is None:
        for node in nodes:
            maxima.sample_node(node["pid"], Path(node["data_dir"]))
        if time.monotonic() > next_kill_time:
            node = random.choice(nodes)
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.5)
            children.append(subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL))
            node["pid"] = children[-1].pid
            next_kill_time = time.monotonic() + kill_interval_s
        time.sleep(0.5)
    for child in children:
        child.kill()
        child.wait()
    return maxima, len(children) - 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/nudge")
    parser.add_argument("--steps", type=int, default=1_000_000)
    parser.add_argument("--invocations", type=int, default=10)
    parser.add_argument("--kill-interval-s", type=float, default=20)
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "soak.toml").write_text(WORKLOAD)
        print("step nodes kills steps/s startup_s gap_median_s gap_max_s rss_MB descriptors threads segments_MB log_MB")
        for index in range(arguments.invocations):
            node_count = NODE_COUNTS[index % len(NODE_COUNTS)]
            step_count = arguments.steps * (index + 1) // arguments.invocations
            workload = [str(directory / "soak.toml"), "--scale", "4", "--cost-scale", "0", "--steps", str(step_count)]
            with open(directory / "digests", "wb") as output, open(directory / "stderr", "wb") as errors:
                run = subprocess.Popen(
                    [arguments.program, "run", *workload, "--nodes", str(node_count), "--data-dir", directory / "data",
                     "--keep-last", "2", "--keep-every", "1000", "--archive", directory / "archive",
                     "--report", directory / "report.json"], stdout=output, stderr=errors)
                maxima, kill_count = disturb_and_sample(run, arguments.program, directory / "data",
                                                        arguments.kill_interval_s, node_count)
            if run.returncode != 0:
                raise SystemExit(f"exit code {run.returncode}: {(directory / 'stderr').read_text()[-2000:]}")
            report = json.loads((directory / "report.json").read_text())
            print(f"{step_count} {node_count} {kill_count} {report['steps_per_hour'] / 3600:.0f} "
                  f"{report['startup_s']:.2f} {report['commit_gap_s_median']:.3f} {report['commit_gap_s_max']:.2f} "
                  f"{maxima.rss_bytes / 1e6:.0f} {maxima.descriptor_count} {maxima.thread_count} "
                  f"{maxima.segment_bytes / 1e6:.0f} {maxima.log_bytes / 1e6:.0f}", flush=True)

        reference = subprocess.run([arguments.program, "reference", *workload], check=True, stdout=subprocess.PIPE)
        if reference.stdout != (directory / "digests").read_bytes():
            raise SystemExit("the digests differ from the reference's")
        subprocess.run([arguments.program, "verify", "--data-dir", directory / "data"], check=True)
        print(f"all {arguments.steps} digests equal the reference's")


if __name__ == "__main__":
    main()

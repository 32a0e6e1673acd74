#!/usr/bin/python3
"""Runs one node, and samples the CPU time of its threads and of the whole machine for time_breakdown.py.

    sample_host.py host.json -- nudge node ...

The exit code is the node's. It needs only the standard library, and Linux.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

Sample = dict[str, float]

THREAD_ROLES = {"nudge-worker": "workers", "nudge-link": "messages", "nudge-disk": "disk"}


def read_thread_times(process_id: int) -> dict[str, tuple[str, float]]:
    """Returns the role and the CPU seconds of each live thread, by its id. The event loop counts as messages."""
    times = {}
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):
            role = THREAD_ROLES.get((thread / "comm").read_text().strip(), "messages")
            times[thread.name] = role, int((thread / "schedstat").read_text().split()[0]) / 1e9
    return times


def read_machine_counters() -> Sample:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:]]
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    interfaces = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A sum would count the bytes of a tunnel or a bond twice.
    sent_bytes = max((int(counts.split()[8]) for name, counts in interfaces if name.strip() != "lo"), default=0)
    return {"time": time.time(), "idle": (ticks[3] + ticks[4]) * tick_s, "stolen": ticks[7] * tick_s,
            "sent_bytes": sent_bytes}


def measure_probe_time() -> float:
    """Returns the least CPU seconds of a fixed loop, which compares the processors of machines."""
    times = []
    for _ in range(5):
        start_time = time.thread_time()
        sum(range(100_000))
        times.append(time.thread_time() - start_time)
    return min(times)


def sample_process(process: subprocess.Popen[bytes], interval_s: float) -> list[Sample]:
    """Until `process` exits. All values are cumulative."""
    samples = []
    thread_times: dict[str, tuple[str, float]] = {}
    while process.returncode is None:
        thread_times |= read_thread_times(process.pid)
        role_times = dict.fromkeys(THREAD_ROLES.values(), 0.0)
        for role, seconds in thread_times.values():
            role_times[role] += seconds
        samples.append({key: round(value, 4) for key, value in (read_machine_counters() | role_times).items()})
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(interval_s)
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--interval", type=float, default=0.5, help="seconds between samples")
    parser.add_argument("output", type=Path)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    probe_s = measure_probe_time()
    start_time = time.time()
    with subprocess.Popen(options.command) as process:
        samples = sample_process(process, options.interval)
    options.output.write_text(json.dumps({"start_time": start_time, "exit_time": time.time(), "probe_s": probe_s,
                                          "core_count": os.cpu_count(), "samples": samples}))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()

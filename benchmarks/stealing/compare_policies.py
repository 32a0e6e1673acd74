#!/usr/bin/python3
"""Runs `nudge simulate` on every combination of the given settings, and prints one Markdown row for each.

Unknown options are passed to `nudge simulate`.
"""
import argparse
import itertools
import json
import subprocess
import tempfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
# Smaller simulated clusters scrub their disks, and would find aliased payloads corrupt.
MIN_ALIASING_NODE_COUNT = 100
# Column title, report key and scale.
COLUMNS = [
    ("lost %", "lost_fraction", 100),
    ("bound %", "lost_fraction_lower_bound", 100),
    ("idle %", "idle_fraction", 100),
    ("steal CPU max %", "steal_cpu_fraction_max", 100),
    ("migrations", "migrations", 1),
    ("unprofitable", "unprofitable_migrations", 1),
    ("moved MB", "migrated_bytes", 1e-6),
    ("remote halos %", "remote_halo_fraction", 100),
    ("halo wait p99 ms", "halo_task_wait_ms_p99", 1),
    ("peers max", "peer_count_max", 1),
]


def find_workload(name: str) -> Path:
    for directory in (REPOSITORY / "workloads", Path(__file__).parent):
        if (path := directory / f"{name}.toml").exists():
            return path
    return Path(name)


def choose_program(binary_directory: Path, workload: str, node_count: int) -> Path:
    """The payloads of heavy_patch.toml take 512 MiB per node unless they share their pages."""
    aliases_payloads = workload == "heavy_patch" and node_count >= MIN_ALIASING_NODE_COUNT
    return binary_directory / ("nudge_aliased_payloads" if aliases_payloads else "nudge")


def simulate_case(binary_directory: Path, case: tuple[str, ...], extra_options: list[str]) -> list[str]:
    workload, node_count, network, policy = case
    with tempfile.NamedTemporaryFile() as report_file:
        program = choose_program(binary_directory, workload, int(node_count))
        command = [str(program), "simulate", str(find_workload(workload)), "--nodes", node_count, "--network", network,
                   "--policy", policy, "--keep-last", "2", "--report", report_file.name, *extra_options]
        result = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        if result.returncode != 0:
            return [*case, f"exit code {result.returncode}: {result.stderr.strip()[-300:]}"]
        report = json.loads(Path(report_file.name).read_text())
    values = [report[key] * scale for _, key, scale in COLUMNS]
    return [*case, *(str(value) if isinstance(value, int) else f"{value:.2f}" for value in values)]


def print_table(titles: list[str], rows: Iterable[list[str]]) -> None:
    print("| " + " | ".join(titles) + " |\n" + "|---" * len(titles) + "|")
    for row in rows:
        print("| " + " | ".join(row) + " |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary-directory", type=Path, default=REPOSITORY / "build/bin")
    parser.add_argument("--workloads", default="campaign,drift,steal_storm,interior_backlog,uniform,heavy_patch")
    parser.add_argument("--nodes", default="24")
    parser.add_argument("--networks", default="fast,medium")
    parser.add_argument("--policies", default="tiles")
    parser.add_argument("--jobs", type=int, default=4)
    arguments, extra_options = parser.parse_known_args()
    settings = (arguments.workloads, arguments.nodes, arguments.networks, arguments.policies)
    cases = itertools.product(*(setting.split(",") for setting in settings))
    titles = ["workload", "nodes", "network", "policy", *(title for title, _, _ in COLUMNS)]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        rows = pool.map(lambda case: simulate_case(arguments.binary_directory, case, extra_options), cases)
        print_table(titles, rows)


if __name__ == "__main__":
    main()

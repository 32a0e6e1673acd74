"""The variants of `nudge` with which benchmarks/stealing measures large clusters."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from cluster_harness import BINARY_DIRECTORY, TIMEOUT_S

PAYLOAD_BYTES = 64 << 20
# One of the 9 patches has a payload of PAYLOAD_BYTES.
WORKLOAD = """
mesh = {patches_per_node = 3, patch_cells = 8}
steps = {count = 4}
payload = {patch_fraction = 0.1, size_kib = 65536, modified_kib = 64}
"""


def simulate_report(program: str, directory: Path, policy: str = "tiles", *options: str) -> Any:
    workload_path, report_path = directory / "workload.toml", directory / "report.json"
    workload_path.write_text(WORKLOAD)
    subprocess.run([BINARY_DIRECTORY / program, "simulate", workload_path, "--nodes", "3", "--report", report_path,
                    "--policy", policy, *options], check=True, capture_output=True, timeout=TIMEOUT_S)
    return json.loads(report_path.read_text())


def test_aliased_payloads_do_not_change_the_report(tmp_path: Path) -> None:
    expected_report = simulate_report("nudge", tmp_path)
    assert expected_report["stored_bytes"] > 3 * PAYLOAD_BYTES
    assert simulate_report("nudge_aliased_payloads", tmp_path) == expected_report


@pytest.mark.parametrize("options", [["none"], ["tiles", "--memory-budget-mib", "100"]])
def test_payload_counts_for_the_heap_of_its_node_alone(tmp_path: Path, options: list[str]) -> None:
    """The placement benchmark initializes patches on nodes that do not own them, unless the budget is small."""
    commit = simulate_report("nudge_heap_accounting", tmp_path, *options)["commits"][0]
    assert commit["peer_count"] == {"mean": 2, "max": 2}
    peak_bytes = commit["peak_heap_bytes"]
    assert peak_bytes["max"] > PAYLOAD_BYTES
    assert 3 * peak_bytes["mean"] - peak_bytes["max"] < PAYLOAD_BYTES / 4


def test_placement_benchmark_does_not_raise_the_maximum_peak_heap(tmp_path: Path) -> None:
    peak_bytes = {policy: simulate_report("nudge_heap_accounting", tmp_path, policy)["commits"][0]["peak_heap_bytes"]
                  for policy in ("none", "tiles")}
    assert peak_bytes["tiles"]["max"] - peak_bytes["none"]["max"] < PAYLOAD_BYTES / 4

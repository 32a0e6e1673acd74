"""The load of the busiest node must not grow with the cluster, at a constant load per node."""

import json
from pathlib import Path
from typing import Any

import pytest

from cluster_harness import run_nudge

# The patches are tiny, so that the check of spawned ids is a large part of the storage traffic.
SPAWNING_WORKLOAD = """
mesh = {patches_per_node = 40, patch_cells = 2, fields = 1, halo_width = 1, regrid_interval = 1}
cost = {min_ms = 0.5, max_ms = 1.0}
flares = [{area_fraction = 0.2, radius = 3.0, refine_levels = 1, lifetime_steps = 2, ramp_steps = 0}]
"""
# Loads and plans travel with the reduction of each step. The run lasts long enough for health samples.
REDUCING_WORKLOAD = """
mesh = {patches_per_node = 1, patch_cells = 2, fields = 1, halo_width = 1}
steps = {interior_tasks = 0, dt_reduction = "every_step"}
cost = {min_ms = 250.0, max_ms = 250.0, limit_ms = 250.0, jitter = 0.0}
"""


def measure_peak_storage_bytes(directory: Path, node_count: int) -> float:
    """Returns the bytes per step of the simulated node that sends the most."""
    workload, report = directory / "workload.toml", directory / "report.json"
    workload.write_text(SPAWNING_WORKLOAD)
    run_nudge("simulate", workload, "--nodes", node_count, "--steps", 8, "--commit-interval", 8, "--report", report)
    return float(json.loads(report.read_text())["traffic"]["storage"]["sent_bytes_per_step"]["max"])


def test_storage_traffic_of_busiest_node_does_not_grow_with_node_count(tmp_path: Path) -> None:
    assert measure_peak_storage_bytes(tmp_path, 128) < 2 * measure_peak_storage_bytes(tmp_path, 16)


@pytest.fixture(scope="module")
def balanced_reports(tmp_path_factory: pytest.TempPathFactory) -> list[dict[str, Any]]:
    """Of two clusters that have several groups for loans, and filter their health samples.

    The node counts are squares, so each node has exactly one patch, and neither cluster lists its tiles.
    """
    directory = tmp_path_factory.mktemp("balanced")
    workload, report_path = directory / "workload.toml", directory / "report.json"
    workload.write_text(REDUCING_WORKLOAD)
    reports = []
    for node_count in [23**2, 46**2]:
        run_nudge("simulate", workload, "--nodes", node_count, "--steps", 5, "--threads", 1, "--report", report_path)
        reports.append(json.loads(report_path.read_text()))
    return reports


def measure_busiest_node(report: dict[str, Any]) -> dict[str, float]:
    """The totals are those after the first commit, which excludes the start of the cluster."""
    first, last = report["commits"][0], report["commits"][-1]
    return {**{key: last[key]["max"] - first[key]["max"] for key in ["sent_bytes", "runtime_cpu_us"]},
            **{protocol: report["traffic"][protocol]["sent_bytes_per_step"]["max"]
               for protocol in ["reduction", "health", "migration"]}}


def list_step_callback_times_us(report: dict[str, Any]) -> list[int]:
    """Returns the longest callback of any node in each step after the first commit."""
    return [commit["longest_recent_callback_us"]["max"] for commit in report["commits"][1:]]


def test_busiest_node_grows_far_slower_than_node_count(balanced_reports: list[dict[str, Any]]) -> None:
    small, large = map(measure_busiest_node, balanced_reports)
    growth = {key: large[key] / small[key] for key in small}
    assert {key: factor for key, factor in growth.items() if not 1 / 2 <= factor <= 2} == {}
    small_times_us, large_times_us = map(list_step_callback_times_us, balanced_reports)
    assert min(large_times_us) <= 2 * min(small_times_us)
    # Surveys and health rounds grow, but take at most half as long as the start.
    assert max(large_times_us) <= balanced_reports[1]["commits"][0]["longest_callback_us"]["max"] / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the root evaluates a whole survey in one callback")
def test_no_step_blocks_the_root_for_longer_on_more_nodes(balanced_reports: list[dict[str, Any]]) -> None:
    small_times_us, large_times_us = map(list_step_callback_times_us, balanced_reports)
    assert all(large <= 2 * small for small, large in zip(small_times_us, large_times_us))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the root plans an epoch for all nodes in one callback")
def test_new_epoch_does_not_block_the_root_for_longer_on_more_nodes(balanced_reports: list[dict[str, Any]]) -> None:
    small, large = (report["commits"][0]["longest_callback_us"]["max"] for report in balanced_reports)
    assert large < 2 * small


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the root reads and cuts all tiles in one callback")
def test_moving_tiles_does_not_block_the_root_for_longer_on_more_nodes(tmp_path: Path) -> None:
    """The policy `barrier` lists the tiles at any cluster size. The default does so only where it expects a gain."""
    workload, report_path = tmp_path / "workload.toml", tmp_path / "report.json"
    workload.write_text(SPAWNING_WORKLOAD)
    times_us = []
    for node_count in [16, 128]:
        run_nudge("simulate", workload, "--nodes", node_count, "--steps", 2, "--policy", "barrier", "--report",
                  report_path)
        times_us.append(json.loads(report_path.read_text())["commits"][-1]["longest_callback_us"]["max"])
    assert times_us[1] < 2 * times_us[0]

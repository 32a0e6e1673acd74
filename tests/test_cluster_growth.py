"""The load of the busiest node must not grow with the cluster, at a constant load per node."""

import json
from pathlib import Path

from cluster_harness import run_nudge

# The patches are tiny, so that the check of spawned ids is a large part of the storage traffic.
SPAWNING_WORKLOAD = """
mesh = {patches_per_node = 40, patch_cells = 2, fields = 1, halo_width = 1, regrid_interval = 1}
cost = {min_ms = 0.5, max_ms = 1.0}
flares = [{area_fraction = 0.2, radius = 3.0, refine_levels = 1, lifetime_steps = 2, ramp_steps = 0}]
"""


def measure_peak_storage_bytes(directory: Path, node_count: int) -> float:
    """Returns the bytes per step of the simulated node that sends the most."""
    workload, report = directory / "workload.toml", directory / "report.json"
    workload.write_text(SPAWNING_WORKLOAD)
    run_nudge("simulate", workload, "--nodes", node_count, "--steps", 8, "--commit-interval", 8, "--report", report)
    return float(json.loads(report.read_text())["traffic"]["storage"]["sent_bytes_per_step"]["max"])


def test_storage_traffic_of_busiest_node_does_not_grow_with_node_count(tmp_path: Path) -> None:
    assert measure_peak_storage_bytes(tmp_path, 128) < 2 * measure_peak_storage_bytes(tmp_path, 16)

"""Nodes with very many tasks or patches."""

import json
from pathlib import Path

import pytest

from cluster_harness import run_nudge


@pytest.mark.memory_bound
def test_patch_with_very_many_tasks_evicts_no_node(tmp_path: Path) -> None:
    path = tmp_path / "workload.toml"
    path.write_text("mesh = {patches_per_node = 1, patch_cells = 64, fields = 1}\nsteps = {interior_tasks = 100000}\n"
                    "cost = {min_ms = 0, max_ms = 0}\n")
    run_nudge("run", path, "--scale", 1, "--nodes", 3, "--steps", 2, "--data-dir", tmp_path / "data")
    log_paths = list(tmp_path.glob("data/*/node.log"))
    assert len(log_paths) == 3 and not any("evicting" in log_path.read_text() for log_path in log_paths)


@pytest.mark.memory_bound
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each patch takes about 8 KiB beyond its fields")
def test_memory_bound_holds_with_many_small_patches(tmp_path: Path) -> None:
    """Each node has 20,000 patches of 512 bytes."""
    path = tmp_path / "workload.toml"
    path.write_text("mesh = {patches_per_node = 20000, patch_cells = 8, fields = 1, halo_width = 1}\n"
                    "steps = {count = 6, interior_tasks = 0}\ncost = {min_ms = 0, max_ms = 0}\n")
    run_nudge("run", path, "--nodes", 3, "--keep-last", 2, "--data-dir", tmp_path / "data", "--report",
              tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["peak_rss_bytes_max"] < 5 * 20000 * 512 + (100 << 20)

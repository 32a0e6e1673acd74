"""The MPI peers give the reference's answer. These tests measure nothing."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S

CPUS = sorted(os.sched_getaffinity(0))[:3]
PEERS = ["mpi-hilbert", "mpi-hilbert-by-cost", "mpi-cyclic"]
SHARED_SETTINGS = """
cost = {min_ms = 0.01, max_ms = 0.1}
flares = [{area_fraction = 0.2, count = 1, cost_factor = 10, speed = 1}]
"""

pytestmark = pytest.mark.skipif(not (BINARY_DIRECTORY / "mpi_peer").exists() or not shutil.which("mpirun"),
                                reason="needs Open MPI: scripts/install-dependencies benchmark")


@pytest.mark.parametrize("settings", [
    "mesh = {patches_per_node = 16, patch_cells = 10}",
    "mesh = {patches_per_node = 0.5, patch_cells = 2}\nsteps = {interior_tasks = 0, dt_reduction = 'none'}",
    """mesh = {dimensions = 3, patches_per_node = 9, patch_cells = 8, fields = 2, halo_width = 3}
       steps = {stages = 2, interior_tasks = 3, dt_reduction = 'lagged'}
       payload = {patch_fraction = 0.3, size_kib = 100, modified_kib = 30}""",
], ids=["2d", "one_patch", "3d_payload"])
def test_every_contender_gives_the_reference_answer(settings: str, tmp_path: Path) -> None:
    workload = tmp_path / "case.toml"
    workload.write_text(settings + SHARED_SETTINGS)
    contenders = PEERS + (["nudge", "barrier"] if len(CPUS) == 3 else [])
    result = subprocess.run(
        [REPOSITORY / "benchmarks/compare.py", workload, "--cpus", ",".join(map(str, CPUS)), "--contenders",
         ",".join(contenders), "--steps", "6", "--repeats", "1", "--bin-dir", BINARY_DIRECTORY, "--data-root", tmp_path,
         "--timeout", str(int(TIMEOUT_S)), "--output", tmp_path / "results.json"], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    reports = json.loads((tmp_path / "results.json").read_text())["results"]["case"]
    assert list(reports) == contenders
    assert all(0 < runs[0]["lost_fraction"] < 1 for runs in reports.values())

"""How many archived parts each node reads. See journal/archive-shares.md."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from cluster_harness import NUDGE, TIMEOUT_S, run_nudge

NODE_COUNT = 8


def archive_lattice_run(workload: Path, directory: Path) -> Path:
    """On a loaded machine the placement benchmark can time out, and that run starts compact."""
    for attempt in range(30):
        archive = directory / f"archive{attempt}"
        run_nudge("run", workload, "--nodes", NODE_COUNT, "--steps", 1, "--data-dir", directory / f"source{attempt}",
                  "--archive", archive, "--report", directory / "report.json")
        if json.loads((directory / "report.json").read_text())["remote_halo_fraction"] > 0.4:
            return archive
    pytest.skip("no run has started with a lattice")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="--from divides the records by ranges of ids")
def test_each_node_continues_from_few_parts_of_a_lattice(tmp_path: Path) -> None:
    workload = tmp_path / "workload.toml"
    workload.write_text("mesh = {patches_per_node = 64, patch_cells = 8}\ncost = {min_ms = 0.2, max_ms = 4.0}\n")
    archive = archive_lattice_run(workload, tmp_path)
    subprocess.run(["strace", "-f", "-qq", "--seccomp-bpf", "-o", tmp_path / "calls", "-e", "trace=openat", NUDGE,
                    "run", workload, "--nodes", str(NODE_COUNT), "--steps", "2", "--data-dir", tmp_path / "data",
                    "--from", archive], check=True, capture_output=True, timeout=TIMEOUT_S)
    reader_part_pairs = set(re.findall(rf'^(\d+) .*"{archive}/(.*\.segment)"', (tmp_path / "calls").read_text(), re.M))
    # Each node needs up to 3 parts, and `run` checks all of them once.
    assert len(reader_part_pairs) <= 4 * NODE_COUNT

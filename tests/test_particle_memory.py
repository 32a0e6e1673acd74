"""Particles stay within the memory bound of a node. See tracer_application.cpp."""

import json
from pathlib import Path

import pytest

from cluster_harness import run_program

BASE_BOUND_MIB = 100


@pytest.mark.memory_bound
@pytest.mark.parametrize(("load", "state_mib"), [("flights", 9.5), ("deposits", 14)])
def test_memory_bound_holds_with_particles(tmp_path: Path, load: str, state_mib: float) -> None:
    run_program("tracer_application", "run", "--set", f"load={load}", "--nodes", 3, "--workers", 1, "--steps", 2,
                "--policy", "none", "--keep-last", 1, "--data-dir", tmp_path / "data", "--report",
                tmp_path / "report.json")
    peak_bytes = json.loads((tmp_path / "report.json").read_text())["peak_rss_bytes_max"]
    assert peak_bytes / 2**20 < 5 * state_mib + BASE_BOUND_MIB

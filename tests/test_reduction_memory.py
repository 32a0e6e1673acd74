"""A vector reduction keeps a node within its memory bound."""

import json
import sys
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, run_program

MAX_RSS_BYTES = 100 << 20

pytestmark = pytest.mark.memory_bound


def measure_peak_rss_bytes(directory: Path, input_text: str, step_count: int, node_count: int = 3,
                           policy: str = "tiles") -> int:
    (directory / "input").write_text(input_text)
    run_program(BINARY_DIRECTORY / "spectrum_application", "run", directory / "input", "--nodes", node_count,
                "--workers", 2, "--policy", policy, "--steps", step_count, "--data-dir", directory / "cluster",
                "--report", directory / "report.json")
    return int(json.loads((directory / "report.json").read_text())["peak_rss_bytes_max"])


def test_contributions_are_not_retained_per_patch(tmp_path: Path) -> None:
    # Each node has 300 patches, which contribute 512 KiB each.
    assert measure_peak_rss_bytes(tmp_path, "65536 900", step_count=2) < MAX_RSS_BYTES


def test_memory_bound_holds_with_a_large_sum(tmp_path: Path) -> None:
    assert measure_peak_rss_bytes(tmp_path, "524288 6 sum", step_count=1) < MAX_RSS_BYTES


def test_large_sums_do_not_accumulate_while_one_node_lags(tmp_path: Path) -> None:
    # One node has 3 patches for its 2 workers, so it takes twice as long as the others.
    assert measure_peak_rss_bytes(tmp_path, "65536 17 sum", step_count=40, node_count=8, policy="none") < MAX_RSS_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the control log keeps tens of persistent results")
def test_memory_bound_holds_with_a_sum_of_a_million_elements(tmp_path: Path) -> None:
    assert measure_peak_rss_bytes(tmp_path, "1048576 6 sum", step_count=8) < MAX_RSS_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a manifest has all reductions since the previous one")
def test_memory_bound_holds_while_a_manifest_is_written(tmp_path: Path) -> None:
    # The peak in the report precedes the archiving of the final step.
    script = ("import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
              "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss << 10)")
    (tmp_path / "input").write_text("32768 3")
    result = run_program(sys.executable, "-c", script, BINARY_DIRECTORY / "spectrum_application", "run",
                         tmp_path / "input", "--nodes", 3, "--steps", 200, "--keep-last", 2, "--data-dir",
                         tmp_path / "cluster", "--archive", tmp_path / "archive")
    assert int(result.stdout.split()[-1]) < MAX_RSS_BYTES

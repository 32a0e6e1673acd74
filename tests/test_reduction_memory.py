"""A vector reduction keeps a node within its memory bound."""

import json
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, run_program

MAX_RSS_BYTES = 100 << 20


def measure_peak_rss_bytes(directory: Path, input_text: str, step_count: int) -> int:
    (directory / "input").write_text(input_text)
    run_program(BINARY_DIRECTORY / "spectrum_application", "run", directory / "input", "--nodes", 3, "--workers", 2,
                "--steps", step_count, "--data-dir", directory / "cluster", "--report", directory / "report.json")
    return int(json.loads((directory / "report.json").read_text())["peak_rss_bytes_max"])


def test_contributions_are_not_retained_per_patch(tmp_path: Path) -> None:
    # Each node has 300 patches, which contribute 512 KiB each.
    assert measure_peak_rss_bytes(tmp_path, "65536 900", step_count=2) < MAX_RSS_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an exact sum takes about 90 bytes per element and copy")
def test_memory_bound_holds_with_a_large_sum(tmp_path: Path) -> None:
    assert measure_peak_rss_bytes(tmp_path, "524288 6 sum", step_count=1) < MAX_RSS_BYTES

"""The many-core suite checks answers and summarizes. These tests measure nothing."""

import subprocess
from pathlib import Path

from cluster_harness import BINARY_DIRECTORY, NUDGE, REPOSITORY, TIMEOUT_S


def run_suite(data_root: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [REPOSITORY / "benchmarks/many_core_suite.py", *arguments, "--workers", 2, "--steps", 2, "--repeats", 1,
               "--cost-scale", 0.01, "--no-pin", "--data-root", data_root]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=TIMEOUT_S)


def test_each_build_has_a_row_for_the_case_and_a_mean(tmp_path: Path) -> None:
    result = run_suite(tmp_path, "strong_scaled", "--bin-dir", BINARY_DIRECTORY, BINARY_DIRECTORY)
    assert result.returncode == 0, result.stderr
    rows = [line.strip("| ").split(" | ") for line in result.stdout.splitlines()[2:]]
    assert [row[0] for row in rows] == 2 * ["strong_scaled"] + 2 * ["geometric mean"]
    assert [row[2].split()[0] for row in rows[:2]] == [row[2] for row in rows[2:]]
    assert not any(tmp_path.iterdir())


def test_wrong_digests_fail_the_suite(tmp_path: Path) -> None:
    program = tmp_path / "nudge"
    program.write_text(f'#!/bin/sh\n[ "$1" = watch ] || exec "{NUDGE}" "$@"\n"{NUDGE}" "$@" | tr a b\n')
    program.chmod(0o755)
    result = run_suite(tmp_path, "strong_scaled", "--bin-dir", tmp_path)
    assert result.returncode == 1
    assert "differ from the reference's" in result.stderr

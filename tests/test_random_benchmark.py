"""The random-workload benchmark checks answers and summarizes. These tests measure nothing."""

import subprocess

from cluster_harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S


def run_benchmark(output_directory, *arguments):
    return subprocess.run(
        [REPOSITORY / "benchmarks/random_workloads.py", "--program", BINARY_DIRECTORY / "nudge", "--first-seed", "1",
         "--count", "1", "--max-nodes", "3", "--output-dir", output_directory, *arguments],
        capture_output=True, text=True, timeout=TIMEOUT_S)


def test_summary_names_the_file_of_the_worst_case(tmp_path):
    result = run_benchmark(tmp_path, "--policies", "barrier", "--baseline-program", BINARY_DIRECTORY / "nudge")
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"| baseline | 1.00 | 1.00 | {tmp_path}/1.toml " in result.stdout
    assert "\n| barrier | " in result.stdout
    assert "[mesh]" in (tmp_path / "1.toml").read_text()


def test_wrong_digests_fail_the_benchmark(tmp_path):
    program = tmp_path / "wrong_program"
    program.write_text(f'#!/bin/sh\n"{BINARY_DIRECTORY}/nudge" "$@" | tr a b\n')
    program.chmod(0o755)
    result = run_benchmark(tmp_path, "--policies", "--baseline-program", program)
    assert result.returncode == 1
    assert "the digests of baseline differ" in result.stdout

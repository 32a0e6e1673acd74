"""Paths and --set values reach the program as they are, and an empty one is refused."""

import os
import subprocess

import pytest

from cluster_harness import BINARY_DIRECTORY, SMALL_WORKLOAD, TIMEOUT_S, compute_reference, run_nudge


@pytest.mark.parametrize("encoding", ["utf-8", pytest.param("latin-1", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="endpoints.json and cluster.json need UTF-8"))])
def test_run_accepts_a_data_directory_in_any_encoding(processes, tmp_path, encoding):
    directory = tmp_path / os.fsdecode("densità".encode(encoding))
    run = processes.start_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 2, "--data-dir", directory)
    assert run.wait_for_exit() == compute_reference(SMALL_WORKLOAD, 3, 2)
    assert run_nudge("watch", "--data-dir", directory).stdout.splitlines() == run.read_lines()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty --set value is taken for an empty string")
def test_empty_override_does_not_turn_the_import_off():
    """The shell gives this argument for `--set import.path=$STATE` if the variable is unset."""
    result = subprocess.run([BINARY_DIRECTORY / "changing_application", "reference", "--steps", "1", "--set",
                             "import.path="], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode != 0 and "import.path" in result.stderr

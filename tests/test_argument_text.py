"""Paths and --set values reach the program as they are, and an empty one is refused."""

import json
import os
import subprocess

import pytest

from cluster_harness import BINARY_DIRECTORY, SMALL_WORKLOAD, TIMEOUT_S, compute_reference, run_nudge


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1"])
def test_run_accepts_a_data_directory_in_any_encoding(processes, tmp_path, encoding):
    directory = tmp_path / os.fsdecode("densità".encode(encoding))
    run = processes.start_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 2, "--data-dir", directory)
    assert run.wait_for_exit() == compute_reference(SMALL_WORKLOAD, 3, 2)
    assert run_nudge("watch", "--data-dir", directory).stdout.splitlines() == run.read_lines()
    argv = json.loads((directory / "cluster.json").read_text())["nodes"][0]["argv"]
    assert str(directory / "n00") in [word if isinstance(word, str) else os.fsdecode(bytes(word)) for word in argv]


def test_empty_override_does_not_turn_the_import_off():
    """The shell gives this argument for `--set import.path=$STATE` if the variable is unset."""
    result = subprocess.run([BINARY_DIRECTORY / "changing_application", "reference", "--steps", "1", "--set",
                             "import.path="], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode != 0 and "import.path" in result.stderr

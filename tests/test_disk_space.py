"""Runs on small file systems, and on one that reports no size."""

import subprocess
from pathlib import Path

import pytest

from cluster_harness import NUDGE, SMALL_WORKLOAD, ProcessGroup, compute_reference


def create_mount_prefix(directory: Path, mount_options: str) -> list[str]:
    """Returns the arguments that run a command with a private file system on the new `directory`."""
    directory.mkdir(parents=True)
    prefix = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
              f'mount {mount_options} "$0" && exec "$@"', str(directory)]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    return prefix


def test_file_system_without_a_size_is_not_full(processes: ProcessGroup, tmp_path: Path) -> None:
    prefix = create_mount_prefix(tmp_path / "disk", "-t ramfs ramfs")
    run = processes.start_process(*prefix, NUDGE, "run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 5,
                                  "--data-dir", tmp_path / "disk/run")
    assert run.wait_for_exit() == compute_reference(SMALL_WORKLOAD, 3, 5)


def test_forecast_covers_a_small_disk_that_is_not_the_roots(processes: ProcessGroup, tmp_path: Path) -> None:
    prefix = create_mount_prefix(tmp_path / "run/n02", "-t tmpfs -o size=100m tmpfs")
    run = processes.start_process(*prefix, NUDGE, "run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 10000,
                                  "--data-dir", tmp_path / "run")
    run.wait_for_stderr("the disks will be full near step")
    assert "n02 keeps" in run.read_stderr()

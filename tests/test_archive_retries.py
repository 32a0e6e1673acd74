"""A stop without a quorum retries a failing archive, and a resume keeps the step that it could not archive."""

import signal
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, SMALL_WORKLOAD, BackgroundProcess, LocalCluster,
                             ProcessGroup, get_status, wait_until)
from test_damaged_storage import check_export, run_steps
from test_run_key import NodeLauncher, kill_nodes


def stop_during_outage(processes: ProcessGroup, directory: Path, command: str) -> list[BackgroundProcess]:
    """Returns the processes that archive, after their first attempt. The archive is then at `directory`/unmounted."""
    archive = directory / "archive"
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 1, "--archive", archive)
    if command == "run":
        cluster = LocalCluster(processes, directory / "data", SMALL_WORKLOAD, 3, *options)
        cluster.run.wait_for_lines(5)
        survivors = [cluster.run]
    else:
        launcher = NodeLauncher(processes, directory)
        victim, *survivors = launcher.start_nodes("data", *options)
        kill_nodes([launcher.start_watch()])
    wait_until((archive / "run.identity").exists, "the run has claimed the archive")
    cluster.kill_nodes(0) if command == "run" else kill_nodes([victim])
    wait_until(lambda: get_status("--data-dir", directory / "data")["state"] == "paused", "the run has paused")
    archive.rename(directory / "unmounted")
    for process in survivors:
        process.process.send_signal(signal.SIGUSR1)
    for process in survivors:
        process.wait_for_stderr("lacks steps")
    return survivors


@pytest.mark.parametrize("command", ["run", "node"])
def test_stop_without_quorum_outlasts_an_archive_outage(processes, tmp_path, command):
    survivors = stop_during_outage(processes, tmp_path, command)
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    for process in survivors:
        process.wait_for_exit(EXIT_RESUMABLE)
    check_export(get_status("--archive", tmp_path / "archive")["committed_step"], tmp_path, "--archive",
                 tmp_path / "archive")


def test_resume_archives_the_step_of_a_stop_without_quorum(processes, tmp_path):
    [run] = stop_during_outage(processes, tmp_path, "run")
    kill_nodes([run])
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    step = get_status("--data-dir", tmp_path / "data")["committed_step"]
    run_steps(tmp_path / "data", step + 20)
    check_export(step, tmp_path, "--archive", tmp_path / "archive")

"""A stop without a quorum retries a failing archive, and a resume keeps the step that it could not archive."""

import signal
import statistics
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, SMALL_WORKLOAD, BackgroundProcess, LocalCluster,
                             ProcessGroup, get_status, run_nudge, wait_until)
from stored_logs import read_logged_step
from test_archive_faults import preload_library
from test_damaged_storage import check_export, run_steps
from test_run_key import NodeLauncher, kill_nodes

FAILING_RENAME_SOURCE = """
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* While the file FAILURE_LOG exists, renames in the archive fail, and each appends a byte to it. */
int renameat2(int source_directory, const char* source, int target_directory, const char* target, unsigned flags) {
  int descriptor = strstr(target, "/archive/step-") ? open(getenv("FAILURE_LOG"), O_WRONLY | O_APPEND) : -1;
  if (descriptor < 0) return syscall(SYS_renameat2, source_directory, source, target_directory, target, flags);
  write(descriptor, "x", 1);
  close(descriptor);
  errno = EIO;
  return -1;
}
int rename(const char* source, const char* target) { return renameat2(AT_FDCWD, source, AT_FDCWD, target, 0); }
int link(const char* source, const char* target) {
  errno = EIO;
  return strstr(target, "/archive/step-") ? -1 : linkat(AT_FDCWD, source, AT_FDCWD, target, 0);
}
"""

BLOCKING_CREATE_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open(const char* path, int flags, ...) {
  while ((flags & O_CREAT) && strstr(path, getenv("BLOCKED_PATH")) && access(getenv("HANG_MARKER"), F_OK) == 0)
    usleep(10000);
  return openat(AT_FDCWD, path, flags, 0600);
}
"""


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
    step = read_logged_step(*tmp_path.glob("data/n*"))
    run_steps(tmp_path / "data", step + 20)
    check_export(step, tmp_path, "--archive", tmp_path / "archive")


def test_paused_resume_does_not_retry_an_unclaimed_archive(processes: ProcessGroup, tmp_path: Path) -> None:
    launcher = NodeLauncher(processes, tmp_path)
    launcher.run_nodes("data")
    node = launcher.start_node(tmp_path / "data" / "n00", launcher.addresses[0], "--steps", ENDLESS_STEP_COUNT,
                               "--archive", tmp_path / "archive")
    node.wait_for_stderr("paused")
    node.process.terminate()
    node.wait_for_stderr("lacks steps")
    assert "Retrying" not in node.read_stderr()
    node.wait_for_exit(EXIT_RESUMABLE)


def test_failed_attempts_leave_no_parts(processes: ProcessGroup, tmp_path: Path,
                                        monkeypatch: pytest.MonkeyPatch) -> None:
    archive, failure_log = tmp_path / "archive", tmp_path / "failures"
    preload_library(FAILING_RENAME_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAILURE_LOG", str(failure_log))
    [run] = stop_during_outage(processes, tmp_path, "run")
    failure_log.touch()
    (tmp_path / "unmounted").rename(archive)
    wait_until(lambda: failure_log.stat().st_size >= 4, "2 attempts have failed, each with 2 renames")
    failure_log.unlink()
    run.wait_for_exit(EXIT_RESUMABLE)
    step = get_status("--archive", archive)["committed_step"]
    assert len(list(archive.glob(f"step-{step:010}/*.segment"))) == 1
    check_export(step, tmp_path, "--archive", archive)


def block_file_creation(path_part: str, directory: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Until the returned file is deleted, new processes block when they create a path that contains `path_part`."""
    marker = directory / "marker"
    preload_library(BLOCKING_CREATE_SOURCE, directory, monkeypatch)
    monkeypatch.setenv("BLOCKED_PATH", path_part)
    monkeypatch.setenv("HANG_MARKER", str(marker))
    marker.touch()
    return marker


def test_hung_write_without_quorum_fails_at_the_wall_time(processes: ProcessGroup, tmp_path: Path,
                                                          monkeypatch: pytest.MonkeyPatch) -> None:
    launcher = NodeLauncher(processes, tmp_path)
    options = "--steps", ENDLESS_STEP_COUNT, "--keep-last", 1, "--archive", tmp_path / "archive"
    nodes = launcher.start_nodes("data", *options)
    wait_until((tmp_path / "archive" / "run.identity").exists, "the run has claimed the archive")
    kill_nodes([launcher.start_watch(), *nodes])
    block_file_creation("/archive/step-", tmp_path, monkeypatch)
    node = launcher.start_node(tmp_path / "data" / "n00", launcher.addresses[0], *options, "--wall-time", 6)
    node.wait_for_exit(1)
    assert "has not answered" in node.read_stderr()
    assert (tmp_path / "data" / "n00" / "unarchived.step").exists()


def test_last_step_is_combined_before_the_backlog(processes: ProcessGroup, tmp_path: Path,
                                                  monkeypatch: pytest.MonkeyPatch) -> None:
    """Each of 2 survivors of 4 nodes holds a part of every step. Their writes of step 20 block."""
    archive = tmp_path / "archive"
    marker = block_file_creation("/step-0000000020/", tmp_path, monkeypatch)
    launcher = NodeLauncher(processes, tmp_path)
    launcher.addresses.append(processes.reserve_address())
    nodes = launcher.start_nodes("data", "--scale", 8, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 1,
                                 "--keep-every", 1, "--archive", archive)
    watch = launcher.start_watch()
    wait_until(lambda: len(get_status(*launcher.connect_arguments)["nodes"]) == 4, "all nodes are members")
    watch.wait_for_more_lines(250)
    kill_nodes([watch, *nodes[2:]])
    wait_until(lambda: get_status(*launcher.connect_arguments)["state"] == "paused", "the run has paused")
    for node in nodes[:2]:
        node.process.send_signal(signal.SIGUSR1)
    last_name = f"step-{len(watch.read_lines()):010}"
    wait_until(lambda: any(path.stem >= last_name for path in archive.glob("step-*.manifest")),
               "the last step is archived")
    marker.unlink()
    for node in nodes[:2]:
        node.wait_for_exit(EXIT_RESUMABLE)
    assert "20 archive" in run_nudge("list-steps", "--archive", archive).stdout.splitlines()
    run_nudge("verify", "--archive", archive)
    expected_lines = watch.read_lines()
    assert run_nudge("watch", "--archive", archive).stdout.splitlines()[:len(expected_lines)] == expected_lines
    for pattern in ("*.manifest", "*/*.contribution"):
        assert statistics.mean(path.stat().st_size for path in archive.glob(pattern)) < 10_000

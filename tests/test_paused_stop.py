"""The stop of a paused run names an acknowledged step, and loses neither that step nor a consumer."""

import re
import signal
import time
from pathlib import Path

import pytest

from blocked_syncs import install_sync_blocker
from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, SMALL_WORKLOAD, BackgroundProcess, LocalCluster,
                             ProcessGroup, get_status, run_nudge, wait_until)
from stored_logs import read_logged_step
from test_archive_faults import preload_library
from test_archive_retries import block_file_creation
from test_damaged_storage import check_export
from test_run_key import NodeLauncher, kill_nodes

FAILING_OPEN_SOURCE = """
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
/* While the file FAILURE_MARKER exists, no file of node n01 opens. */
int open(const char* path, int flags, ...) {
  if (!strstr(path, "/data/n01/") || access(getenv("FAILURE_MARKER"), F_OK) != 0)
    return openat(AT_FDCWD, path, flags, 0600);
  errno = EIO;
  return -1;
}
"""
LATE_FAILURE_SOURCE = """
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
/* Once the process has begun to archive its stop, no path that contains FAILING_PATH opens. */
int open(const char* path, int flags, ...) {
  static _Atomic int is_archiving;
  if (strstr(path, "/archive/stops")) is_archiving = 1;
  if (!is_archiving || !strstr(path, getenv("FAILING_PATH"))) return openat(AT_FDCWD, path, flags, 0600);
  errno = EIO;
  return -1;
}
"""


@pytest.mark.parametrize(("victim", "has_archive"), [("coordinator", False), ("follower", False), ("follower", True)])
def test_stop_of_paused_run_returns_an_acknowledged_step(processes: ProcessGroup, data_directory: Path, tmp_path: Path,
                                                         monkeypatch: pytest.MonkeyPatch, victim: str,
                                                         has_archive: bool) -> None:
    blocking_link = install_sync_blocker(tmp_path, monkeypatch)
    archive_options = ("--archive", tmp_path / "archive") if has_archive else ()
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT,
                           "--keep-last", 1, *archive_options)
    cluster.run.wait_for_lines(10)
    index = (cluster.find_coordinator() + (victim == "follower")) % 3
    blocking_link.symlink_to(f"n{index:02}/control.log")
    # The other voters log commits that cannot be acknowledged.
    time.sleep(1)
    cluster.kill_nodes(index)
    blocking_link.unlink()
    cluster.wait_for_status(state="paused")
    acknowledged_step = max(get_status(*cluster.get_connect_arguments(survivor))["committed_step"]
                            for survivor in range(3) if survivor != index)
    message = run_nudge("stop", *cluster.get_connect_arguments()).stderr
    cluster.run.wait_for_exit(EXIT_RESUMABLE)

    resume_step = read_logged_step(*data_directory.glob("n*"))
    note = f"note: a resume continues from step {resume_step}, whose commit may be on fewer than 3 disks until then\n"
    assert message == (note if resume_step > acknowledged_step else "") + f"stopped at step {acknowledged_step}\n"
    for step in (acknowledged_step, resume_step):
        check_export(step, tmp_path, *(archive_options or ("--data-dir", data_directory)))


def start_archiving_nodes(launcher: NodeLauncher, *options: object) -> list[BackgroundProcess]:
    nodes = launcher.start_nodes("data", "--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 1, "--archive",
                                 launcher.directory / "archive", *options)
    kill_nodes([launcher.start_watch()])
    wait_until(lambda: len(get_status(*launcher.connect_arguments)["nodes"]) == len(nodes), "all nodes are members")
    wait_until((launcher.directory / "archive" / "run.identity").exists, "the run has claimed the archive")
    return nodes


def wait_for_pause(launcher: NodeLauncher) -> None:
    wait_until(lambda: get_status(*launcher.connect_arguments)["state"] == "paused", "the run has paused")


def test_stopped_nodes_archive_a_consumer_that_the_root_could_not(processes: ProcessGroup, tmp_path: Path,
                                                                  monkeypatch: pytest.MonkeyPatch) -> None:
    marker = block_file_creation("/archive/consumer-", tmp_path, monkeypatch)
    launcher = NodeLauncher(processes, tmp_path)
    nodes = start_archiving_nodes(launcher)
    status = get_status(*launcher.connect_arguments)
    watch = processes.start_nudge("watch", *launcher.connect_arguments, "--consumer", "reader", "--from",
                                  status["committed_step"])
    watch.wait_for_lines(1)
    root = nodes.pop(launcher.addresses.index(status["nodes"][0]["address"]))
    kill_nodes([watch, root])
    marker.unlink()
    wait_for_pause(launcher)
    run_nudge("stop", *launcher.connect_arguments)
    for node in nodes:
        node.wait_for_exit(EXIT_RESUMABLE)
    assert "reader" in get_status("--archive", tmp_path / "archive")["consumers"]


def test_node_with_an_unreadable_disk_leaves_the_archive_to_the_others(processes: ProcessGroup, tmp_path: Path,
                                                                       monkeypatch: pytest.MonkeyPatch) -> None:
    preload_library(FAILING_OPEN_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAILURE_MARKER", str(tmp_path / "marker"))
    launcher = NodeLauncher(processes, tmp_path)
    first, unreadable, intact = start_archiving_nodes(launcher)
    kill_nodes([first])
    wait_for_pause(launcher)
    (tmp_path / "marker").touch()
    for node in (unreadable, intact):
        node.process.send_signal(signal.SIGUSR1)
    for node in (unreadable, intact):
        node.wait_for_exit(EXIT_RESUMABLE)
    assert "leaves the archive to the others" in unreadable.read_stderr()
    check_export(get_status("--data-dir", tmp_path / "data" / "n02")["committed_step"], tmp_path, "--archive",
                 tmp_path / "archive")


@pytest.mark.parametrize("failing_path", ["/data/n00", ".segment"])
def test_stop_does_not_fail_for_a_disk_that_fails_while_it_is_archived(processes: ProcessGroup, tmp_path: Path,
                                                                       monkeypatch: pytest.MonkeyPatch,
                                                                       failing_path: str) -> None:
    launcher = NodeLauncher(processes, tmp_path)
    kill_nodes(start_archiving_nodes(launcher))
    preload_library(LATE_FAILURE_SOURCE, tmp_path, monkeypatch)
    # A single node has no quorum, so it archives from its disk when the wall time is over.
    options = "--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--archive", tmp_path / "archive", "--wall-time", 6
    for index in (0, 1):
        monkeypatch.setenv("FAILING_PATH", failing_path if index == 0 else "/data/n00")
        node = launcher.start_node(tmp_path / "data" / f"n{index:02}", launcher.addresses[index], *options)
        node.wait_for_exit(EXIT_RESUMABLE)
        assert ("leaves the archive to the others" in node.read_stderr()) == (index == 0)
    check_export(get_status("--data-dir", tmp_path / "data" / "n01")["committed_step"], tmp_path, "--archive",
                 tmp_path / "archive")


def test_resume_keeps_the_step_that_only_other_nodes_than_the_first_have_marked(processes: ProcessGroup,
                                                                                tmp_path: Path) -> None:
    launcher = NodeLauncher(processes, tmp_path)
    first, *survivors = start_archiving_nodes(launcher)
    kill_nodes([first])
    wait_for_pause(launcher)
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    message = run_nudge("stop", *launcher.connect_arguments).stderr
    for node in survivors:
        node.wait_for_stderr("lacks steps")
    kill_nodes(survivors)
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    resume_step = read_logged_step(*tmp_path.glob("data/n*"))
    launcher.run_nodes("data", "--scale", 3, "--steps", resume_step + 20, "--archive", tmp_path / "archive")
    for step in (int(re.findall(r"stopped at step (\d+)", message)[0]), resume_step):
        check_export(step, tmp_path, "--archive", tmp_path / "archive")


def test_nodes_that_stop_one_after_the_other_archive_the_last_logged_step(processes: ProcessGroup,
                                                                          tmp_path: Path) -> None:
    """Each of 2 survivors of 4 nodes holds a part of the step. Neither runs while the other one archives."""
    launcher = NodeLauncher(processes, tmp_path)
    launcher.addresses.append(processes.reserve_address())
    nodes = start_archiving_nodes(launcher)
    kill_nodes(nodes[2:])
    wait_for_pause(launcher)
    for node in nodes[:2]:
        node.process.send_signal(signal.SIGUSR1)
        node.wait_for_exit(EXIT_RESUMABLE)
    step = get_status("--data-dir", tmp_path / "data" / "n00", tmp_path / "data" / "n01")["committed_step"]
    check_export(step, tmp_path, "--archive", tmp_path / "archive")

"""Nodes that rejoin or end while their data directories are not writable."""

import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import EXIT_RESUMABLE, NUDGE, BackgroundProcess, LocalCluster, ProcessGroup
from network_namespaces import require_namespaces
from test_archive_faults import preload_library
from test_reported_state import NodeProcesses

WAIT_MESSAGE = "rejoins when its data directory is writable"
FAILING_ONCE_SOURCE = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The next lock of a data directory fails, and deletes the file FAILURE_MARKER. */
int flock(int descriptor, int operation) {
  if (unlink(getenv("FAILURE_MARKER")) != 0) return syscall(SYS_flock, descriptor, operation);
  errno = EIO;
  return -1;
}
"""


def evict_fourth_node(cluster: NodeProcesses) -> BackgroundProcess:
    """Starts 4 nodes. Returns the last one, which is suspended."""
    cluster.start_nodes(range(4), "--nodes", 4)
    cluster.wait_until_running()
    node = cluster.nodes.pop(3)
    node.process.send_signal(signal.SIGSTOP)
    cluster.wait_until_running()
    return node


def test_node_waits_for_a_read_only_directory_with_a_writable_log(processes: ProcessGroup, data_directory: Path,
                                                                  monkeypatch: pytest.MonkeyPatch) -> None:
    require_namespaces()
    # In a user namespace without a mapping, the permission bits apply to root too.
    monkeypatch.setattr(processes, "start_nudge",
                        lambda *arguments: processes.start_process("unshare", "--user", NUDGE, *arguments))
    cluster = NodeProcesses(processes, data_directory, 4)
    node = evict_fourth_node(cluster)
    cluster.get_directory(3).chmod(0o500)
    node.process.send_signal(signal.SIGCONT)
    node.wait_for_stderr(WAIT_MESSAGE)
    cluster.get_directory(3).chmod(0o700)
    cluster.nodes[3] = node
    cluster.wait_until_running()


def test_evicted_node_repeats_a_restart_that_its_disk_has_failed(processes: ProcessGroup, data_directory: Path,
                                                                 tmp_path: Path,
                                                                 monkeypatch: pytest.MonkeyPatch) -> None:
    preload_library(FAILING_ONCE_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAILURE_MARKER", str(tmp_path / "marker"))
    cluster = NodeProcesses(processes, data_directory, 4)
    node = evict_fourth_node(cluster)
    (tmp_path / "marker").touch()
    node.process.send_signal(signal.SIGCONT)
    node.wait_for_stderr("Input/output error")
    cluster.nodes[3] = node
    cluster.wait_until_running()


def test_sigterm_during_the_wait_gives_the_resumable_exit_code(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    node = evict_fourth_node(cluster)
    log_path = cluster.get_directory(3) / "node.log"
    log_path.unlink()
    log_path.mkdir()
    node.process.send_signal(signal.SIGCONT)
    node.wait_for_stderr(WAIT_MESSAGE)
    node.process.terminate()
    node.wait_for_exit(EXIT_RESUMABLE)
    assert "was not writable" in node.read_stderr()


@pytest.mark.parametrize(("failed_count", "expected_code"), [(1, EXIT_RESUMABLE), (3, 1)])
def test_run_needs_the_report_of_only_one_node(start_cluster: Callable[..., LocalCluster], tmp_path: Path,
                                               failed_count: int, expected_code: int) -> None:
    report_path = tmp_path / "run-report.json"
    cluster = start_cluster(3, "--report", report_path)
    cluster.run.wait_for_lines(5)
    for index in range(failed_count):
        (cluster.directory / f"n{index:02}" / "report.json").symlink_to("/dev/full")
    cluster.run.process.terminate()
    cluster.run.wait_for_exit(expected_code)
    assert report_path.exists() if failed_count == 1 else "no node wrote a report" in cluster.run.read_stderr()

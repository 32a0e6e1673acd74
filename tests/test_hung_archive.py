"""Nodes rejoin their cluster while the archive's file server does not answer."""

import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, LocalCluster, ProcessGroup
from test_archive_faults import preload_library

BLOCKING_STAT_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int call_after_hang(const char* name, const char* path, void* result) {
  while (strstr(path, "/hung-mount") && access(getenv("HANG_MARKER"), F_OK) == 0) usleep(10000);
  return ((int (*)(const char*, void*))dlsym(RTLD_NEXT, name))(path, result);
}
int stat(const char* path, void* result) { return call_after_hang("stat", path, result); }
int statvfs(const char* path, void* result) { return call_after_hang("statvfs", path, result); }
"""


@pytest.fixture
def hang_marker(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """While this file exists, stat and statvfs block for paths below a directory `hung-mount`."""
    preload_library(BLOCKING_STAT_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("HANG_MARKER", str(tmp_path / "marker"))
    return tmp_path / "marker"


def test_evicted_node_rejoins(start_cluster: Callable[..., LocalCluster], hang_marker: Path, tmp_path: Path) -> None:
    cluster = start_cluster(4, "--archive", tmp_path / "hung-mount")
    cluster.run.wait_for_lines(3)
    hang_marker.touch()
    cluster.signal_node(3, signal.SIGSTOP)
    cluster.wait_for_status(state="running", node_count=3)
    cluster.signal_node(3, signal.SIGCONT)
    cluster.wait_for_status(state="running", node_count=4)


def test_crashed_node_rejoins(processes: ProcessGroup, hang_marker: Path, data_directory: Path, tmp_path: Path,
                              monkeypatch: pytest.MonkeyPatch) -> None:
    # The task that crashes creates the marker.
    monkeypatch.setenv("NUDGE_TEST_FAILURE", "abort")
    monkeypatch.setenv("NUDGE_TEST_MARKER", str(hang_marker))
    run = processes.start_process(BINARY_DIRECTORY / "crashing_application", "run", "--nodes", 3, "--data-dir",
                                  data_directory, "--archive", tmp_path / "hung-mount")
    run.wait_for_lines(8)
    hang_marker.rmdir()
    run.wait_for_exit()

"""An archive that is slow or fails delays neither a resume nor the exit at --wall-time."""

import time
from pathlib import Path

import pytest

from blocked_syncs import install_sync_blocker
from cluster_harness import ENDLESS_STEP_COUNT, SMALL_WORKLOAD, LocalCluster, ProcessGroup, get_status, wait_until
from test_archive_faults import preload_library
from test_damaged_storage import check_export, run_steps

LOOKUP_LOGGER_SOURCE = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static void log_path(const char* path) {
  int descriptor = open(getenv("LOOKUP_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0600);
  dprintf(descriptor, "%s\\n", path);
  close(descriptor);
}
int stat(const char* path, struct stat* status) { log_path(path); return fstatat(AT_FDCWD, path, status, 0); }
int access(const char* path, int mode) { log_path(path); return faccessat(AT_FDCWD, path, mode, 0); }
"""
HUNG_PART_SOURCE = """
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int stat(const char* path, struct stat* status) {
  while (strstr(path, "/archive/step-0000000002/")) pause();
  return fstatat(AT_FDCWD, path, status, 0);
}
"""


@pytest.mark.parametrize("directory_name", ["first", "empty"])
def test_resume_looks_up_no_old_step(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, directory_name: str) -> None:
    options = ["--archive", tmp_path / "archive", "--keep-every", 1, "--keep-last", 1]
    run_steps(tmp_path / "first", 12, *options)
    preload_library(LOOKUP_LOGGER_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("LOOKUP_LOG", str(tmp_path / "lookups"))
    run_steps(tmp_path / directory_name, 13, *options)
    paths = (tmp_path / "lookups").read_text().splitlines()
    assert any("/archive" in path for path in paths)
    # After the final step, `run` checks the size of each part.
    assert sum("/archive/step-0000000002" in path and not path.endswith(".segment") for path in paths) == 0


@pytest.mark.parametrize("fault", ["unmounted", "hung"])
def test_failing_archive_does_not_overrun_the_wall_time(processes: ProcessGroup, tmp_path: Path,
                                                        monkeypatch: pytest.MonkeyPatch, fault: str) -> None:
    wall_time_s = 20
    # Below the minimum retry time of 30 s, which applies without --wall-time.
    tolerance_s = 20
    archive = tmp_path / "archive"
    blocking_link = install_sync_blocker(tmp_path, monkeypatch)
    cluster = LocalCluster(processes, tmp_path / "data", SMALL_WORKLOAD, 3, "--scale", 3, "--steps", ENDLESS_STEP_COUNT,
                           "--keep-last", 1, "--archive", archive, "--wall-time", wall_time_s)
    cluster.run.wait_for_lines(1)
    start_time = time.monotonic()
    wait_until((archive / "run.identity").exists, "the run has claimed the archive")
    blocking_link.symlink_to(archive) if fault == "hung" else archive.rename(tmp_path / "unmounted")
    cluster.run.wait_for_exit(1)
    assert time.monotonic() - start_time < wall_time_s + tolerance_s
    assert "archive" in cluster.run.read_stderr().splitlines()[-1]

    blocking_link.unlink() if fault == "hung" else (tmp_path / "unmounted").rename(archive)
    step = get_status("--data-dir", tmp_path / "data")["committed_step"]
    run_steps(tmp_path / "data", step + 5)
    check_export(step, tmp_path, "--archive", archive)


def test_wall_time_ends_the_final_audit_of_run(processes: ProcessGroup, tmp_path: Path,
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    run_steps(tmp_path / "data", 5, "--archive", tmp_path / "archive", "--keep-every", 1, "--keep-last", 1)
    with monkeypatch.context() as context:
        preload_library(HUNG_PART_SOURCE, tmp_path, context)
        # The run is at its final step, so it finishes however early --wall-time stops it.
        run = processes.start_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 5, "--data-dir", tmp_path / "data",
                                    "--cost-scale", 0, "--wall-time", 20)
        run.wait_for_exit(1)
    assert "--wall-time ended before the final audit" in run.read_stderr()
    run_steps(tmp_path / "data", 5)

"""A `prune` during a read is not reported as a loss."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import NUDGE, TIMEOUT_S, BackgroundProcess, ProcessGroup, run_nudge
from test_archive_faults import preload_library
from test_client_links import write_payload_workload

BLOCKING_OPEN_SOURCE = """
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int open64(const char* path, int flags, int mode);
int open(const char* path, int flags, int mode) {
  static int open_count;
  const char* marker = getenv("OPEN_MARKER");
  if (marker && strstr(path, ".seg") && open_count++ == atoi(getenv("OPEN_INDEX"))) {
    mkdir(marker, 0700);
    while (access(marker, F_OK) == 0) usleep(10000);
  }
  return open64(path, flags, mode);
}
"""


@pytest.fixture
def start_suspended(processes: ProcessGroup, tmp_path: Path,
                    monkeypatch: pytest.MonkeyPatch) -> Callable[..., BackgroundProcess]:
    """Starts `nudge`, which blocks in its `open_index`th open of a segment until tmp_path/marker is removed."""
    preload_library(BLOCKING_OPEN_SOURCE, tmp_path, monkeypatch)

    def start_reader(open_index: int, *arguments: object) -> BackgroundProcess:
        reader = processes.start_process("env", f"OPEN_MARKER={tmp_path}/marker", f"OPEN_INDEX={open_index}", NUDGE,
                                         *arguments)
        reader.wait_for_output((tmp_path / "marker").exists, "the reader opens a segment")
        return reader

    return start_reader


# The step must exceed what `export` reads ahead: 512 KiB on one core, and 64 MiB on several.
with_read_ahead_cases = pytest.mark.parametrize("launcher, payload_kib", [
    (["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))], 128), ([], 5120)], ids=["one_core", "all_cores"])


@with_read_ahead_cases
@pytest.mark.parametrize("option", ["--data-dir", "--archive"])
def test_stored_step_is_pruned_during_a_read(data_directory: Path, tmp_path: Path, option: str, launcher: list[str],
                                             payload_kib: int) -> None:
    location = ["--data-dir", str(data_directory), "--archive", str(tmp_path / "archive")]
    run_nudge("run", write_payload_workload(tmp_path, 16, payload_kib), "--nodes", 3, "--scale", 1, "--steps", 3,
              "--keep-every", 1, *location)
    arguments = ["export", option, location[location.index(option) + 1], "--step=1", "--output=/dev/stdout"]
    with subprocess.Popen([*launcher, NUDGE, *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          bufsize=0) as export:
        assert export.stdout and export.stdout.read(1)
        run_nudge("prune", *location, "--keep-last", 1, "--keep-every", 3)
        error = export.communicate(timeout=TIMEOUT_S)[1].decode()
    assert error == run_nudge(*arguments, expected_code=1).stderr


@with_read_ahead_cases
def test_kept_step_is_compacted_during_a_read(data_directory: Path, tmp_path: Path, launcher: list[str],
                                              payload_kib: int) -> None:
    location = ["--data-dir", str(data_directory)]
    run_nudge("run", write_payload_workload(tmp_path, 16, payload_kib), "--nodes", 3, "--scale", 1, "--steps", 3,
              *location)
    argv = [*launcher, str(NUDGE), "export", *location, "--step=2", "--output=/dev/stdout"]
    expected = subprocess.run(argv, capture_output=True, check=True, timeout=TIMEOUT_S).stdout
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0) as export:
        assert export.stdout and export.stdout.read(1)
        run_nudge("prune", *location, "--keep-last", 1, "--keep-every", 2)
        output, error = export.communicate(timeout=TIMEOUT_S)
    assert export.returncode == 0, error.decode()
    assert output == expected[1:]


def test_verify_during_a_prune_reports_no_damage(data_directory: Path, tmp_path: Path) -> None:
    """A full pipe suspends `verify` before its last steps, while `prune` deletes and compacts their files."""
    location = ["--data-dir", str(data_directory), "--archive", str(tmp_path / "archive")]
    run_nudge("run", write_payload_workload(tmp_path, 3, 1), "--nodes", 3, "--scale", 1, "--cost-scale", 0,
              "--steps", 700, "--keep-last", 700, "--keep-every", 50, *location)
    with subprocess.Popen([NUDGE, "verify", *location], stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0,
                          pipesize=4096) as verify:
        assert verify.stdout and verify.stdout.read(1)
        run_nudge("prune", *location, "--keep-last", 1, "--keep-every", 100)
        output, error = verify.communicate(timeout=TIMEOUT_S)
    assert verify.returncode == 0, error.decode()
    assert b"corrupt" not in output and b"expected" not in output
    assert b"step 600: 3 copies on nodes\nstep 600: 1 copies in the archive\n" in output


# The listing of the step takes about 45 opens, and the reads of its 16 records take 32.
@pytest.mark.parametrize("open_index", [0, 55], ids=["listing", "read"])
def test_source_is_compacted_during_a_start_from_it(start_suspended: Callable[..., BackgroundProcess],
                                                    data_directory: Path, tmp_path: Path, open_index: int) -> None:
    workload = write_payload_workload(tmp_path, 16, 128), "--scale", 1, "--steps", 3
    run_nudge("run", *workload, "--nodes", 3, "--data-dir", data_directory)
    arguments = "reference", *workload, "--from", data_directory, "--from-step", 2
    expected_lines = run_nudge(*arguments).stdout.splitlines()
    reference = start_suspended(open_index, *arguments)
    run_nudge("prune", "--data-dir", data_directory, "--keep-last", 1, "--keep-every", 2)
    (tmp_path / "marker").rmdir()
    assert reference.wait_for_exit() == expected_lines


def test_status_during_a_prune_counts_all_copies(start_suspended: Callable[..., BackgroundProcess],
                                                 data_directory: Path, tmp_path: Path) -> None:
    location = "--data-dir", data_directory
    run_nudge("run", write_payload_workload(tmp_path, 16, 128), "--nodes", 3, "--scale", 1, "--steps", 3, *location)
    status = start_suspended(0, "status", *location)
    run_nudge("prune", *location, "--keep-last", 1, "--keep-every", 2)
    (tmp_path / "marker").rmdir()
    assert "min_copies: 3" in status.wait_for_exit()

"""A recomputation in a run whose archived steps are in another directory than its --archive."""

import contextlib
import signal
import subprocess

import pytest

from cluster_harness import (EXIT_RESUMABLE, SMALL_WORKLOAD, export_reference, export_step, get_status, run_nudge,
                             wait_until)
from test_settings import run_to_step

# Over twice the interval at which the search for a complete step is repeated.
SEARCH_TIMEOUT_S = 12


def remove_segments(directory):
    """Returns the contents by path."""
    segments = {path: path.read_bytes() for path in directory.glob("*/*.segment")}
    for path in segments:
        path.unlink()
    return segments


@pytest.mark.parametrize("is_mounted", [True, False])
def test_resume_on_an_empty_mount_point_does_not_compute_from_step_0(processes, data_directory, tmp_path, is_mounted):
    archive = tmp_path / "archive"
    run_to_step(data_directory, 12, "--archive", archive, "--keep-last", 1, "--keep-every", 5)
    remove_segments(data_directory)
    if not is_mounted:
        archive.rename(tmp_path / "unmounted")
        archive.mkdir()
    run = processes.start_nudge("run", SMALL_WORKLOAD, "--data-dir", data_directory, "--steps", 16, "--cost-scale", 0,
                                "--recompute-after", 1)
    run.wait_for_output(lambda: bool(run.read_lines()) or (archive / "unconfirmed.txt").exists(),
                        "the run continues, or has found the mount point empty")
    with contextlib.suppress(subprocess.TimeoutExpired):
        run.process.wait(SEARCH_TIMEOUT_S)
    assert "again from step 0" not in (data_directory / "n00" / "stderr.log").read_text()


@pytest.mark.parametrize("has_recomputed", [False, True])
def test_abandoned_recomputation_leaves_the_steps_of_a_former_archive_released(start_cluster, data_directory, tmp_path,
                                                                               has_recomputed):
    run_to_step(data_directory, 62, "--archive", tmp_path / "former", "--keep-last", 1, "--keep-every", 60)
    options = ["--archive", tmp_path / "archive", "--recompute-after", 0]
    if has_recomputed:
        segments = remove_segments(data_directory)
        cluster = start_cluster(3, *options, "--cost-scale", 20)
        wait_until((tmp_path / "archive" / "unconfirmed.txt").exists, "the new archive is claimed")
        (tmp_path / "archive" / "unconfirmed.txt").unlink()
        wait_until(lambda: "stored" in (reason := cluster.get_status()["reason"] or "") and "step 0 of" not in reason,
                   "a step is computed again")
        cluster.run.process.kill()
        cluster.kill_nodes(0, 1, 2)
        for path, content in segments.items():
            path.write_bytes(content)
    start_cluster(3, *options).run.wait_for_lines(10)
    wait_until(lambda: "60 nodes" not in run_nudge("list-steps", "--data-dir", data_directory).stdout.splitlines(),
               "step 60, which no node has, is not listed as saved on the nodes")


@pytest.mark.parametrize("uses_signal", [False, True])
def test_stop_before_a_recomputation_archives_the_last_step(start_cluster, data_directory, tmp_path, uses_signal):
    archive = tmp_path / "archive"
    run_to_step(data_directory, 12, "--keep-last", 1)
    remove_segments(data_directory)
    cluster = start_cluster(3, "--archive", archive, "--recompute-after", 8)
    wait_until(lambda: "After 8 s" in cluster.get_status()["reason"], "the run pauses for the lost records")
    if uses_signal:
        cluster.run.process.send_signal(signal.SIGTERM)
    else:
        run_nudge("stop", "--data-dir", data_directory)
    cluster.run.wait_for_exit(EXIT_RESUMABLE)
    step = get_status("--data-dir", data_directory)["committed_step"]
    assert (export_step(step, tmp_path / "step", "--archive", archive)
            == export_reference(SMALL_WORKLOAD, 3, step, tmp_path / "reference"))

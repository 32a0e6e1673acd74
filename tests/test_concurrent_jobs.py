"""A second job resumes from the archive of a cluster that still runs, so that both write to it."""

import signal
from pathlib import Path

import pytest

from blocked_syncs import install_sync_blocker
from cluster_harness import (ENDLESS_STEP_COUNT, SMALL_WORKLOAD, LocalCluster, ProcessGroup, compute_reference,
                             get_status, run_nudge, run_program, wait_until)
from test_archive_faults import get_manifest_path
from test_damaged_storage import check_export, run_steps


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    return tmp_path / "archive"


def check_history(last_step: int, *location: object) -> list[int]:
    """Returns the committed steps."""
    lines = run_nudge("watch", *location).stdout.splitlines()
    reference = compute_reference(SMALL_WORKLOAD, 3, last_step)
    steps = [reference.index(line) + 1 for line in lines]
    assert steps == sorted(set(steps)) and steps[-1] == last_step
    return steps


def test_archive_of_two_jobs_with_different_commits_resumes(processes: ProcessGroup, archive: Path,
                                                            tmp_path: Path) -> None:
    run_steps(tmp_path / "first", 10, "--archive", archive, "--commit-interval", 5, "--keep-last", 1)
    first = LocalCluster(processes, tmp_path / "first", SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT)
    first.run.wait_for_lines(20)
    run_steps(tmp_path / "second", 33, "--archive", archive, "--commit-interval", 7)
    first.stop_run()
    last_step = get_status("--archive", archive)["committed_step"]

    for name, options in ("continued", ("--from", archive)), ("third", ("--archive", archive)):
        run_steps(tmp_path / name, last_step + 5, *options)
        assert {10, 33, last_step} <= set(check_history(last_step + 5, "--data-dir", tmp_path / name))
        run_nudge("verify", "--data-dir", tmp_path / name)
    both_sources = "--data-dir", first.directory, "--archive", archive
    check_export(33, tmp_path, *both_sources)
    assert "step 33: 1 copies in the archive" in run_nudge("verify", *both_sources).stdout


def test_series_has_each_step_once_across_the_commits_of_two_jobs(archive: Path, tmp_path: Path) -> None:
    def run_job(name: str, step_count: int, *options: object) -> None:
        run_program("changing_application", "run", "--nodes", 3, "--data-dir", tmp_path / name, "--steps", step_count,
                    *options)

    run_job("first", 5, "--archive", archive, "--commit-interval", 5)
    run_job("first", 10, "--reset", "archive")
    run_job("second", 14, "--archive", archive, "--commit-interval", 7)
    run_job("continued", 16, "--from", tmp_path / "first", "--from", archive)
    rows = run_nudge("series", "--data-dir", tmp_path / "continued", "--name", "time").stdout.splitlines()
    assert rows[1:] == [f"{step},{step / 2:g}" for step in range(1, 17)]


def test_delayed_job_does_not_replace_an_archived_step(processes: ProcessGroup, archive: Path, tmp_path: Path) -> None:
    run_steps(tmp_path / "first", 4, "--archive", archive)
    with pytest.MonkeyPatch.context() as monkeypatch:
        blocking_link = install_sync_blocker(tmp_path, monkeypatch)
        blocking_link.symlink_to("step-0000000008.manifest.")
        first = LocalCluster(processes, tmp_path / "first", SMALL_WORKLOAD, 3, "--steps", 8)
    wait_until(lambda: list(archive.glob("step-0000000008.manifest.*")), "the first job writes the manifest")
    run_steps(tmp_path / "second", 8, "--archive", archive, "--keep-last", 2)
    expected_manifest = get_manifest_path(archive, 8).read_bytes()
    blocking_link.unlink()
    first.run.wait_for_exit()
    assert get_manifest_path(archive, 8).read_bytes() == expected_manifest
    run_steps(tmp_path / "third", 12, "--archive", archive)
    assert check_history(12, "--data-dir", tmp_path / "third") == list(range(1, 13))
    run_nudge("verify", "--archive", archive)


def test_job_that_falls_behind_during_a_write_adds_no_step(processes: ProcessGroup, archive: Path,
                                                           tmp_path: Path) -> None:
    run_steps(tmp_path / "first", 4, "--archive", archive, "--consumer", "reader")
    with pytest.MonkeyPatch.context() as monkeypatch:
        blocking_link = install_sync_blocker(tmp_path, monkeypatch)
        blocking_link.symlink_to("step-0000000008/")
        first = LocalCluster(processes, tmp_path / "first", SMALL_WORKLOAD, 3, "--steps", 8)
    wait_until((archive / "step-0000000008").exists, "the first job writes its parts")
    run_steps(tmp_path / "second", 12, "--archive", archive)
    blocking_link.unlink()
    first.run.wait_for_exit(1)
    assert "another job has continued the run" in first.run.read_stderr()
    assert not get_manifest_path(archive, 8).exists()


@pytest.mark.parametrize("has_watch", [False, True])
def test_job_that_is_behind_does_not_restore_a_removed_consumer(processes: ProcessGroup, archive: Path,
                                                                tmp_path: Path, has_watch: bool) -> None:
    run_steps(tmp_path / "first", 4, "--archive", archive, "--consumer", "reader")
    first = LocalCluster(processes, tmp_path / "first", SMALL_WORKLOAD, 3, "--steps", 200, "--cost-scale", 50)
    first.run.wait_for_lines(5)
    if has_watch:
        processes.start_nudge("watch", *first.get_connect_arguments(), "--consumer", "reader").wait_for_lines(5)
    for index in range(3):
        first.signal_node(index, signal.SIGSTOP)
    second = LocalCluster(processes, tmp_path / "second", SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT,
                          "--cost-scale", 0, "--archive", archive)
    second.run.wait_for_lines(201)
    run_nudge("remove-consumer", "reader", "--data-dir", second.directory)
    second.stop_run()
    for index in range(3):
        first.signal_node(index, signal.SIGCONT)
    first.run.wait_for_more_lines(3)
    first.run.process.terminate()
    first.run.wait_for_exit(1)
    assert get_status("--archive", archive)["consumers"] == {}

"""`prune` on running and stopped clusters, and on an archive."""

import shutil

from cluster_harness import (SMALL_WORKLOAD, compute_reference, export_reference, export_step, get_status, run_nudge,
                             wait_until)
from test_settings import list_verified_steps, run_to_step


def count_segment_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("*/*.segment"))


def test_stopped_run_is_pruned_and_resumes(data_directory, tmp_path):
    location = ["--data-dir", data_directory]
    run_to_step(data_directory, 60)
    size_bytes = count_segment_bytes(data_directory)
    assert "--keep-last" in run_nudge("prune", *location, expected_code=1).stderr
    assert "up to 58" in run_nudge("prune", *location, "--keep-last", 2, "--dry-run").stdout
    assert list_verified_steps(*location) == list(range(1, 61))

    run_nudge("prune", *location, "--keep-last", 2, "--keep-every", 20)
    assert list_verified_steps(*location) == [20, 40, 59, 60]
    assert count_segment_bytes(data_directory) < size_bytes / 6
    assert "prune" in run_nudge("export", *location, "--step", 21, "--output", tmp_path / "x", expected_code=1).stderr

    shutil.rmtree(data_directory / "n01")
    run_to_step(data_directory, 62)
    assert list_verified_steps(*location) == [20, 40, 59, 60, 61, 62]
    assert export_step(20, tmp_path / "x", *location) == export_reference(SMALL_WORKLOAD, 3, 20, tmp_path / "y")


def test_running_cluster_is_pruned_up_to_its_consumers(start_cluster, tmp_path):
    cluster = start_cluster(3, "--consumer", "analysis")
    cluster.run.wait_for_lines(45)
    command = ["prune", *cluster.get_connect_arguments(), "--keep-every", 20]
    assert "a consumer needs" in run_nudge(*command).stdout
    run_nudge("remove-consumer", "--data-dir", cluster.directory, "analysis")
    former_segments = list(cluster.directory.glob("*/*.segment"))
    cluster.run.wait_for_more_lines(20)
    run_nudge(*command)
    wait_until(lambda: not any(path.exists() for path in former_segments), "the former segments are compacted")
    assert (export_step(40, tmp_path / "x", *cluster.get_connect_arguments())
            == export_reference(SMALL_WORKLOAD, 3, 40, tmp_path / "y"))
    cluster.wait_for_status(state="running", min_copies=3)
    cluster.stop_run()
    assert list_verified_steps("--data-dir", cluster.directory)[:3] == [20, 40, 60]


def test_archive_is_pruned_by_the_runs_rule(data_directory, tmp_path):
    archive = tmp_path / "archive"
    location = ["--data-dir", data_directory, "--archive", archive]
    run_to_step(data_directory, 20, "--keep-last", 1, "--keep-every", 5, "--archive", archive)
    run_to_step(data_directory, 33, "--keep-every", 10)
    assert list_verified_steps(*location) == [5, 10, 15, 20, 30, 33]
    assert f"--archive {archive}" in run_nudge("prune", *location[:2], expected_code=1).stderr
    run_nudge("prune", *location)
    assert list_verified_steps(*location) == list_verified_steps("--archive", archive) == [10, 20, 30, 33]
    assert len([path for path in archive.glob("step-*") if path.is_dir()]) == 4
    assert "warning" not in run_to_step(data_directory, 35).stderr

    shutil.rmtree(data_directory)
    run_nudge("prune", "--archive", archive, "--keep-every", 20)
    run_to_step(data_directory, 40, "--archive", archive)
    assert list_verified_steps(*location) == [20, 35, 40]
    assert not [warning for warning in get_status(*location)["warnings"] if "archive" in warning]
    assert run_nudge("watch", "--archive", archive).stdout.splitlines() == compute_reference(SMALL_WORKLOAD, 3, 40)

"""An archive does not show the end of a former invocation as that of the last one."""

from cluster_harness import ENDLESS_STEP_COUNT, SMALL_WORKLOAD, LocalCluster, get_status, run_nudge


def test_archive_of_a_killed_resume_is_not_finished(processes, data_directory, tmp_path):
    options = ["--scale", 3, "--keep-last", 1, "--archive", tmp_path / "archive"]
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory, "--steps", 5, *options)
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT, *options)
    cluster.run.wait_for_lines(30)
    cluster.run.process.kill()
    cluster.run.process.wait()
    assert get_status("--archive", tmp_path / "archive")["state"] == "paused"

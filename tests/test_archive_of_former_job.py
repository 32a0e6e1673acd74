"""`archive` on the directories of a former job must not replace the outcome of a later job."""

import pytest

from cluster_harness import SMALL_WORKLOAD, get_status, run_nudge


@pytest.mark.parametrize("is_archived", [False, True])
def test_archive_keeps_the_outcome_of_a_later_job(start_cluster, data_directory, tmp_path, is_archived):
    archive = tmp_path / "archive"
    cluster = start_cluster(3, "--archive", archive)
    cluster.run.wait_for_lines(3)
    step = len(cluster.stop_run())
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", tmp_path / "next", "--archive", archive,
              "--steps", step)
    if is_archived:
        run_nudge("archive", "--data-dir", data_directory, "--archive", archive)
    assert get_status("--archive", archive)["reason"] == ""

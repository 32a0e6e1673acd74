"""`archive` completes the archive from the directories of killed nodes, and tells the job script whether it has to."""

import shutil

from cluster_harness import ENDLESS_STEP_COUNT, EXIT_RESUMABLE, SMALL_WORKLOAD, compute_reference, get_status, run_nudge
from test_prune_safety import extract_release_run


def kill_run(cluster):
    """Returns the acknowledged step lines."""
    cluster.run.process.kill()
    cluster.run.process.wait()
    lines = cluster.run.read_lines()
    cluster.kill_nodes(*range(len(cluster.nodes)))
    return lines


def test_killed_nodes_are_archived_one_by_one_and_then_resume(start_cluster, data_directory, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(5, "--keep-last", 2, "--archive", archive)
    cluster.run.wait_for_lines(20)
    directories = [data_directory / f"n{index:02}" for index in range(3)]
    assert "in use" in run_nudge("archive", "--data-dir", directories[0], "--archive", archive, expected_code=1).stderr
    lines = kill_run(cluster)
    location = ["--data-dir", *directories, "--archive", archive]
    assert "the archive lacks step" in run_nudge("archive", "--check", *location, expected_code=EXIT_RESUMABLE).stdout
    assert not list(archive.glob("*.manifest"))

    run_nudge("archive", *location)
    run_nudge("archive", "--check", *location)
    run_nudge("verify", "--archive", archive)
    archived_step = get_status("--archive", archive)["committed_step"]
    assert archived_step >= len(lines)

    step_count = archived_step + 10
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 5, "--data-dir", data_directory, "--steps", step_count)
    assert run_nudge("watch", "--archive", archive).stdout.splitlines() == compute_reference(SMALL_WORKLOAD, 3,
                                                                                             step_count)


def test_kept_step_before_the_newest_archived_one_counts(start_cluster, data_directory, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(3, "--keep-last", ENDLESS_STEP_COUNT, "--keep-every", 5, "--archive", archive)
    cluster.run.wait_for_lines(20)
    cluster.stop_run()
    location = ["--data-dir", data_directory, "--archive", archive]
    run_nudge("archive", "--check", *location)

    (archive / "step-0000000010.manifest").unlink()
    shutil.rmtree(archive / "step-0000000010")
    assert run_nudge("archive", "--check", *location, expected_code=EXIT_RESUMABLE).stdout == (
        "the archive lacks step 10\n")
    run_nudge("archive", *location)
    assert "10 nodes archive" in run_nudge("list-steps", *location).stdout.splitlines()


def test_archive_of_another_run_is_refused(tmp_path):
    for name, scale in [("first", 3), ("second", 4)]:
        run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--scale", scale, "--steps", scale, "--data-dir",
                  tmp_path / name, "--archive", tmp_path / f"{name}-archive")
    files = sorted(tmp_path.glob("first-archive/**/*"))
    for options in ([], ["--check"]):
        run_nudge("archive", *options, "--data-dir", tmp_path / "second", "--archive", tmp_path / "first-archive",
                  expected_code=1)
    assert sorted(tmp_path.glob("first-archive/**/*")) == files


def test_run_of_release_0_1_is_refused_and_unchanged(tmp_path):
    extract_release_run(tmp_path)
    # As if the nodes had been killed before they archived their last step.
    (tmp_path / "archive/step-0000000005.manifest").unlink()
    shutil.rmtree(tmp_path / "archive/step-0000000005")
    files = sorted(tmp_path.glob("**/*"))
    location = ["--data-dir", tmp_path / "cluster", "--archive", tmp_path / "archive"]
    assert "release 0.1" in run_nudge("archive", *location, expected_code=1).stderr
    assert run_nudge("archive", "--check", *location, expected_code=EXIT_RESUMABLE).stdout == (
        "the archive lacks step 5\n")
    assert sorted(tmp_path.glob("**/*")) == files

"""`archive` on separate hosts, most of whose nodes are no voters and so do not know the last commit."""

import pytest

from cluster_harness import EXIT_RESUMABLE, get_status, run_nudge, wait_until

NODE_COUNT = 16
VOTER_COUNT = 5


def test_directories_of_a_large_cluster_are_archived_one_by_one(start_cluster, processes, data_directory, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(NODE_COUNT, "--keep-last", 2, "--keep-every", 5, "--archive", archive)
    wait_until(lambda: list(archive.glob("*.manifest")), "a step is archived")
    cluster.run.wait_for_more_lines(10)
    cluster.run.process.kill()
    cluster.run.process.wait()
    acknowledged_step = len(cluster.run.read_lines())
    cluster.kill_nodes(*range(NODE_COUNT))

    locations = [["--data-dir", data_directory / f"n{index:02}", "--archive", archive] for index in range(NODE_COUNT)]
    # The job script repeats the command while a host finds a step missing.
    for location in 2 * locations:
        assert processes.start_nudge("archive", *location).process.wait() in (0, EXIT_RESUMABLE)
    for location in locations:
        run_nudge("archive", "--check", *location)
    status = get_status("--archive", archive)
    assert status["committed_step"] >= acknowledged_step
    assert not any("lacks" in warning for warning in status["warnings"])


def list_log_files(directory):
    return [directory / "control.log", *directory.glob("commits-*.log")]


@pytest.mark.parametrize("has_archived_step", [False, True])
def test_one_pass_suffices_if_the_non_voters_come_first(start_cluster, processes, data_directory, tmp_path,
                                                        has_archived_step):
    """Their logs end before the archive's newest step, or, early in a run, before the archive was claimed."""
    archive = tmp_path / "archive"
    directories = [data_directory / f"n{index:02}" for index in range(NODE_COUNT)]
    cluster = start_cluster(NODE_COUNT, "--keep-last", 2, "--keep-every", 20, "--archive", archive)
    cluster.run.wait_for_lines(2)
    former_logs = {}
    if has_archived_step:
        wait_until(lambda: all(list_log_files(directory)[1:] for directory in directories), "all nodes have commits")
        former_logs = {path: path.read_bytes() for directory in directories for path in list_log_files(directory)}
        former_step = cluster.get_status()["committed_step"]
        wait_until((archive / f"step-{(former_step // 20 + 1) * 20:010}.manifest").exists, "a later step is archived")
        cluster.run.wait_for_more_lines(2)
    cluster.run.process.kill()
    cluster.run.process.wait()
    acknowledged_step = len(cluster.run.read_lines())
    cluster.kill_nodes(*range(NODE_COUNT))

    steps = {directory: get_status("--data-dir", directory)["committed_step"] for directory in directories}
    directories.sort(key=steps.get)
    # A log of a non-voter lags by up to a second. Its former content makes that lag independent of the timing.
    for path, content in former_logs.items():
        if steps[path.parent] < steps[directories[-VOTER_COUNT]]:
            path.write_bytes(content)
    # The monitors of a job that Slurm ends run in any order.
    for directory in directories:
        command = processes.start_nudge("archive", "--data-dir", directory, "--archive", archive)
        assert command.process.wait() in (0, EXIT_RESUMABLE)
    assert get_status("--archive", archive)["committed_step"] >= acknowledged_step
    run_nudge("archive", "--check", "--data-dir", data_directory, "--archive", archive)
    run_nudge("verify", "--archive", archive)

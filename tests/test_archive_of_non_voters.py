"""`archive` on separate hosts, most of whose nodes are no voters and so do not know the last commit."""

from cluster_harness import EXIT_RESUMABLE, get_status, run_nudge, wait_until

NODE_COUNT = 16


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

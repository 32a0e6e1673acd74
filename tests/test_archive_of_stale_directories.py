"""`archive` on the directories of nodes that died long before the others."""

from cluster_harness import EXIT_RESUMABLE, get_status, run_nudge, wait_until

NODE_COUNT = 8
KEEP_EVERY = 20


def test_stale_directory_leaves_a_later_stale_step_to_the_others(start_cluster, processes, data_directory, tmp_path):
    archive = tmp_path / "archive"
    # The consumer keeps every step on the nodes, so that the last step of each voter counts as an end step.
    cluster = start_cluster(NODE_COUNT, "--keep-last", 2, "--keep-every", KEEP_EVERY, "--consumer", "idle", "--archive",
                            archive)
    stale_indexes = []
    for remaining_count in (NODE_COUNT - 1, NODE_COUNT - 2):
        cluster.run.wait_for_more_lines(5)
        stale_indexes.append(cluster.find_coordinator())
        cluster.kill_nodes(stale_indexes[-1])
        cluster.wait_for_status(node_count=remaining_count, state="running", min_copies=3)
    later_step = (len(cluster.run.read_lines()) // KEEP_EVERY + 3) * KEEP_EVERY
    wait_until((archive / f"step-{later_step:010}.manifest").exists, "later steps are archived")
    cluster.run.process.kill()
    cluster.run.process.wait()
    acknowledged_step = len(cluster.run.read_lines())
    current_indexes = sorted(set(range(NODE_COUNT)) - set(stale_indexes))
    cluster.kill_nodes(*current_indexes)

    locations = [["--data-dir", data_directory / f"n{index:02}", "--archive", archive] for index in range(NODE_COUNT)]
    for index in current_indexes:
        assert processes.start_nudge("archive", *locations[index]).process.wait() in (0, EXIT_RESUMABLE)
    for index in reversed(stale_indexes):
        run_nudge("archive", *locations[index])
    assert get_status("--archive", archive)["committed_step"] >= acknowledged_step
    run_nudge("verify", "--archive", archive)

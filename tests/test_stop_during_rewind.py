"""A stopped run restarts its nodes to compute its lost last step for the archive, and loses another node meanwhile."""

import pytest

from cluster_harness import EXIT_RESUMABLE, get_status, run_nudge, wait_until
from test_reported_state import NodeProcesses
from test_unattended import lose_replica_set


@pytest.mark.xfail(strict=False, reason="the restarted nodes exit for lack of a log while they await the dead node")
def test_stop_archives_the_lost_step_although_a_node_dies_in_the_restart(processes, data_directory, tmp_path):
    archive = tmp_path / "archive"
    cluster = NodeProcesses(processes, data_directory, 9)
    cluster.start_nodes(range(9), "--nodes", 9, "--recompute-after", 6, "--keep-last", 2, "--archive", archive)
    cluster.wait_until_running(20)
    lose_replica_set(cluster)
    wait_until(lambda: "After 6 s" in get_status(*cluster.location)["reason"], "the run pauses for lost records", 30)
    run_nudge("stop", *cluster.location)
    cluster.nodes[2].wait_for_stderr("restarting: the run computes")
    cluster.kill_node(8)
    cluster.wait_for_exits(EXIT_RESUMABLE)
    assert list(archive.glob("*.manifest"))

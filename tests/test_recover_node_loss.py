"""`run` has inspected all directories before it recovers, so an empty node that dies cannot have a newer log."""

import shutil

import pytest

from cluster_harness import SMALL_WORKLOAD, LocalCluster

LOST_INDEXES = (1, 2)


@pytest.mark.parametrize("kills_empty_node", [False, True])
def test_run_recovers_although_an_empty_node_dies_at_the_start(start_cluster, processes, kills_empty_node):
    cluster = start_cluster(4, "--cost-scale", 5)
    cluster.run.wait_for_lines(3)
    final_step = len(cluster.stop_run()) + 3
    for index in LOST_INDEXES:
        shutil.rmtree(cluster.nodes[index]["data_dir"])
    cluster = LocalCluster(processes, cluster.directory, SMALL_WORKLOAD, 4, "--steps", final_step)
    if kills_empty_node:
        cluster.kill_nodes(LOST_INDEXES[-1])
    run = cluster.run
    run.wait_for_output(lambda: len(run.read_lines()) == final_step or "was recovered" in run.read_stderr(),
                        "the run ends or pauses")
    assert len(run.read_lines()) == final_step, run.read_stderr()

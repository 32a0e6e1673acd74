"""`stop` right after a loss of nodes that pauses the run."""

from cluster_harness import is_process_alive, wait_until

# A paused node exits 3 s after the request, and `stop` gives up after 30 s.
EXIT_TIMEOUT_S = 20


def test_stop_reaches_live_nodes_that_alternate_with_dead_ones(start_cluster, processes):
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(3)
    cluster.kill_nodes(1, 3)
    processes.start_nudge("stop", *cluster.get_connect_arguments())
    wait_until(lambda: not any(is_process_alive(node["pid"]) for node in cluster.nodes), "all nodes have exited",
               EXIT_TIMEOUT_S)

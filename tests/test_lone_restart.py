"""A node that restarts while too few others are left reports the pause."""

import os
import signal

from cluster_harness import wait_until
from test_reported_state import NodeProcesses
from test_unattended import get_watched_pid


def test_lone_restarted_node_reports_a_pause(processes, data_directory):
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes([0], "--restart")
    cluster.start_nodes([1, 2])
    cluster.wait_until_running()
    for index in (1, 2):
        cluster.kill_node(index)
    node = cluster.nodes[0]
    node.wait_for_stderr("Unreachable")
    former_length = len(node.read_stderr())
    os.kill(get_watched_pid(node), signal.SIGKILL)

    def read_new_stderr():
        return node.read_stderr()[former_length:]

    wait_until(lambda: "a commit needs 3" in read_new_stderr(), "the restarted node names the shortage")
    assert "waiting for the other nodes" not in read_new_stderr()

"""`recover` with several surviving directories, whose nodes do not start at the same time."""

import shutil
import time

import pytest

from cluster_harness import ENDLESS_STEP_COUNT, SMALL_WORKLOAD, get_status, run_nudge, wait_until

# Longer than the 10 s without an arrival that end the formation of a small cluster.
MAX_START_DELAY_S = 16
RESUMED_COMMIT_INTERVAL = 10_000


def check_late_survivor(start_cluster, processes, is_survivor_named):
    """Node 0 has a stale log, and node 3 the newest one."""
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(3)
    cluster.kill_nodes(0)
    cluster.wait_for_status(state="running", node_count=3)
    cluster.run.wait_for_more_lines(10)
    acknowledged_step = len(cluster.stop_run())
    directories = [node["data_dir"] for node in cluster.nodes]
    for index in (1, 2):
        shutil.rmtree(directories[index])
    output = run_nudge("recover", "--data-dir", directories[0], *directories[3:] * is_survivor_named).stdout
    assert not is_survivor_named or f"continue after step {acknowledged_step} or later" in output

    addresses = [processes.reserve_address() for _ in directories]
    secret_options = ["--secret-file", cluster.directory / "secret"]

    def start_node(index):
        # Without an early commit, the status keeps showing the step from which the log has restarted.
        node = processes.start_nudge("node", SMALL_WORKLOAD, "--nodes", 3 + is_survivor_named, "--scale", 3,
                                     "--listen", addresses[index], "--join", ",".join(addresses),
                                     "--data-dir", directories[index], *secret_options,
                                     "--steps", ENDLESS_STEP_COUNT, "--commit-interval", RESUMED_COMMIT_INTERVAL)
        node.wait_for_stderr(" at step ")

    def find_member_status():
        status = get_status("--connect", addresses[0], *secret_options)
        return status if status["epoch"] and len(status["nodes"]) >= 3 else None

    for index in range(3):
        start_node(index)
    deadline = time.monotonic() + MAX_START_DELAY_S
    wait_until(lambda: time.monotonic() > deadline or find_member_status(), "the log restarts or the delay is over")
    start_node(3)
    assert wait_until(find_member_status, "the log restarts")["committed_step"] >= acknowledged_step


def test_recovery_waits_for_the_log_of_a_late_survivor(start_cluster, processes):
    check_late_survivor(start_cluster, processes, is_survivor_named=True)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="nothing tells the nodes that the survivor exists")
def test_recovery_keeps_the_steps_of_a_survivor_that_no_command_names(start_cluster, processes):
    check_late_survivor(start_cluster, processes, is_survivor_named=False)

"""Ordinary node failures do not end the loans of a healthy patch."""

import re
import time

import pytest

from cluster_harness import ENDLESS_STEP_COUNT, LocalCluster, run_nudge

NODE_COUNT = 6
# One patch, which exceeds every memory budget and so never moves. Only loans can occupy the other nodes.
WORKLOAD = """
mesh = {patches_per_node = 1, fields = 1}
steps = {interior_tasks = 50}
cost = {min_ms = 20, max_ms = 20}
payload = {patch_fraction = 1, size_kib = 1100}
"""


def count_lent_tasks(cluster):
    metrics = run_nudge("metrics", "--data-dir", cluster.directory).stdout
    return float(re.search(r"^nudge_tasks_lent\S* (\S+)", metrics, re.MULTILINE)[1])


def has_lending_warning(cluster):
    return any("no longer lent" in path.read_text() for path in cluster.directory.glob("*/node.log"))


def test_patch_is_lent_again_after_unrelated_losses_of_thieves(processes, tmp_path, data_directory):
    workload = tmp_path / "workload.toml"
    workload.write_text(WORKLOAD)
    cluster = LocalCluster(processes, data_directory, workload, NODE_COUNT, "--scale", 1, "--workers", 1,
                           "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2, "--memory-budget-mib", 1)
    cluster.run.wait_for_more_lines(3)
    # A kill may hit the owner, or a thief without a loan.
    for kill_count in range(8):
        index = NODE_COUNT - 1 - kill_count % 2
        time.sleep(0.05 * (1 + kill_count % 4))  # A step lends nothing at its start.
        cluster.kill_nodes(index)
        cluster.run.wait_for_more_lines(1)
        cluster.restart_node(index)
        cluster.wait_for_status(state="running", node_count=NODE_COUNT)
        cluster.run.wait_for_more_lines(3)
        if has_lending_warning(cluster):
            break
    # The counters are summed every 1 to 3 s, and a step takes at least 0.17 s.
    cluster.run.wait_for_more_lines(2)
    lent_count = count_lent_tasks(cluster)
    for _ in range(3):
        cluster.run.wait_for_more_lines(6)
        if count_lent_tasks(cluster) > lent_count:
            return
    pytest.fail("no task was lent in 18 steps")

"""The promises hold if nodes fail while others are suspended in short bursts, and lose their tiles or roles."""

import contextlib
import random
import re
import signal
import threading
import time

import pytest

import test_promises
from cluster_harness import wait_until
from test_promises import CLUSTER_SIZE, check_promises, find_coordinator, kill_nodes, wipe_nodes

cluster = test_promises.cluster

# On a loaded machine all nodes stall. So if a node keeps its work for this time, its stalls become longer.
MILD_STALL_TIMEOUT_S = 8
SEVERE_STALL_FACTOR = 8


@contextlib.contextmanager
def stall_node(cluster, index):
    """Suspends the node for half of the time, in bursts of 10 to 100 ms. Enters once it is late or degraded."""
    process, has_ended, generator = cluster.nodes[index].process, threading.Event(), random.Random(index)
    is_selected, start_time = threading.Event(), time.monotonic()

    def repeat_stalls():
        while not has_ended.wait(generator.uniform(0.01, 0.1)):
            is_severe = not is_selected.is_set() and time.monotonic() - start_time > MILD_STALL_TIMEOUT_S
            process.send_signal(signal.SIGSTOP)
            time.sleep(generator.uniform(0.01, 0.1) * (SEVERE_STALL_FACTOR if is_severe else 1))
            process.send_signal(signal.SIGCONT)

    def find_decision():
        logs = "".join(path.read_text() for path in cluster.directory.glob("n*/node.log"))
        return re.search(rf"late nodes get no work[^;]*\bn{index} \d+%|\bn{index} has a slow", logs)

    thread = threading.Thread(target=repeat_stalls)
    thread.start()
    try:
        decision = wait_until(find_decision, f"node {index} is late or degraded")
        is_selected.set()
        cluster.record_fault(f"node {index} stalls: {decision[0]}")
        yield
    finally:
        has_ended.set()
        thread.join()


@pytest.mark.parametrize("cluster", [("--workers", 2)], indirect=True)
def test_nodes_fail_while_a_stalling_node_hands_over_its_work(cluster):
    coordinator = find_coordinator(cluster)
    second, third = ((coordinator + offset) % CLUSTER_SIZE for offset in (2, 4))
    with stall_node(cluster, second):
        with kill_nodes(cluster, [third]):
            cluster.wait_for_commits()
        cluster.wait_for_full_health()
    with stall_node(cluster, coordinator):
        saved_step = cluster.history.get_acknowledged_step()
        with wipe_nodes(cluster, [coordinator, second]):
            cluster.wait_for_commits()
            cluster.call_export(saved_step, must_succeed=True)
    check_promises(cluster)

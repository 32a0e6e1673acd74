"""The promises hold if nodes fail while others are suspended in short bursts, and lose their tiles or roles."""

import contextlib
import random
import re
import signal
import threading
import time

import pytest

import test_promises
from test_promises import CLUSTER_SIZE, check_promises, find_coordinator, kill_nodes, wipe_nodes

cluster = test_promises.cluster

# On a loaded machine all nodes stall, so the root may select none. The faults then begin after this time.
SELECTION_TIMEOUT_S = 8


@contextlib.contextmanager
def stall_node(cluster, index):
    """Suspends the node's current process for half of the time, in bursts of 10 to 100 ms."""
    process, has_ended, generator = cluster.nodes[index].process, threading.Event(), random.Random(index)

    def repeat_stalls():
        while not has_ended.wait(generator.uniform(0.01, 0.1)):
            process.send_signal(signal.SIGSTOP)
            time.sleep(generator.uniform(0.01, 0.1))
            process.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=repeat_stalls)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def wait_for_selection(cluster, index):
    def is_selected():
        logs = "".join(path.read_text() for path in cluster.directory.glob("n*/node.log"))
        return re.search(rf"late nodes get no work[^;]*\bn{index} \d+%", logs) is not None

    deadline = time.monotonic() + SELECTION_TIMEOUT_S
    while not is_selected() and time.monotonic() < deadline:
        time.sleep(0.05)
    cluster.record_fault(f"node {index} stalls, and is {'late' if is_selected() else 'not selected'}")


@pytest.mark.parametrize("cluster", [("--workers", 2)], indirect=True)
def test_nodes_fail_while_a_stalling_node_hands_over_its_work(cluster):
    coordinator = find_coordinator(cluster)
    second, third = ((coordinator + offset) % CLUSTER_SIZE for offset in (2, 4))
    with stall_node(cluster, second):
        wait_for_selection(cluster, second)
        with kill_nodes(cluster, [third]):
            cluster.wait_for_commits()
        cluster.wait_for_full_health()
    with stall_node(cluster, coordinator):
        wait_for_selection(cluster, coordinator)
        saved_step = cluster.history.get_acknowledged_step()
        with wipe_nodes(cluster, [coordinator, second]):
            cluster.wait_for_commits()
            cluster.call_export(saved_step, must_succeed=True)
    check_promises(cluster)

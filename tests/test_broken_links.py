"""The promise audit while links between members are broken, so that other members relay their messages.

NUDGE_LINK_SEEDS=FIRST-LAST runs other seeds, and NUDGE_LINK_WORKLOAD=FILE replaces the workload.
"""

import contextlib
import itertools
import os
import random
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster_harness import SMALL_WORKLOAD, ProcessGroup
from recorded_cluster import RecordedCluster
from test_promises import check_promises, find_coordinator, kill_nodes, list_others, pause_nodes, wipe_nodes

FIRST_SEED, LAST_SEED = map(int, os.environ.get("NUDGE_LINK_SEEDS", "1-1").split("-"))
WORKLOAD = Path(os.environ.get("NUDGE_LINK_WORKLOAD", SMALL_WORKLOAD))
CLUSTER_SIZE = 7

pytestmark = pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))


@pytest.fixture
def cluster(processes: ProcessGroup, seed: int) -> Iterator[RecordedCluster]:
    """Not started yet."""
    policy = "shuffle" if seed % 2 else "tiles"
    with contextlib.closing(RecordedCluster(processes, WORKLOAD, CLUSTER_SIZE, "--policy", policy,
                                            scale=None if WORKLOAD == SMALL_WORKLOAD else 1)) as cluster:
        yield cluster


def start_run(cluster: RecordedCluster, seed: int) -> None:
    cluster.start_cluster()
    cluster.start_watch(cluster.indexes, 1, "--report", cluster.directory / "report.json")
    cluster.start_watch(cluster.indexes[::-1], 1)
    cluster.wait_for_commits()
    cluster.start_random_calls(seed)


def break_random_links(cluster: RecordedCluster, generator: random.Random, link_count: int) -> None:
    for source, destination in generator.sample(list(itertools.permutations(cluster.indexes, 2)), link_count):
        is_one_way = generator.random() < 0.3
        cluster.record_fault(f"cut {source} {'to' if is_one_way else 'and'} {destination}")
        cluster.network.partition([source], [destination], is_one_way)


def test_relay_fails_while_a_node_depends_on_it(cluster: RecordedCluster, seed: int) -> None:
    generator = random.Random(seed)
    start_run(cluster, seed)
    for fault in generator.sample([kill_nodes, wipe_nodes, pause_nodes], 3):
        coordinator = find_coordinator(cluster)
        target = generator.choice([coordinator, generator.choice(cluster.indexes)])
        relays = generator.sample(list_others(cluster, [target]), generator.choice([1, 2]))
        cluster.record_fault(f"{target} reaches only {relays}")
        cluster.network.partition([target], list_others(cluster, [target, *relays]))
        cluster.wait_for_commits()
        cluster.record_fault(f"{fault.__name__} {relays[0]}")
        with fault(cluster, relays[:1]):
            saved_step = cluster.history.get_acknowledged_step()
            cluster.wait_for_commits(10)
            cluster.call_export(saved_step, must_succeed=True)
        cluster.network.heal()
    check_promises(cluster)


def test_links_break_and_heal_repeatedly(cluster: RecordedCluster, seed: int) -> None:
    generator = random.Random(seed)
    start_run(cluster, seed)
    for _ in range(12):
        break_random_links(cluster, generator, generator.randint(1, 10))
        time.sleep(generator.choice([0.05, 0.3, 0.7, 2]))
        if generator.random() < 0.7:
            cluster.network.heal()
    cluster.network.heal()
    check_promises(cluster)


def test_run_is_founded_and_stopped_with_broken_links(cluster: RecordedCluster, seed: int) -> None:
    break_random_links(cluster, random.Random(seed), 3)
    start_run(cluster, seed)
    check_promises(cluster)


def test_run_resumes_with_broken_links(cluster: RecordedCluster, seed: int) -> None:
    start_run(cluster, seed)
    cluster.wait_for_full_health()
    cluster.record_fault("kill all nodes")
    with kill_nodes(cluster, cluster.indexes):
        break_random_links(cluster, random.Random(seed), 3)
        acknowledged_step = cluster.history.get_acknowledged_step()
    check_promises(cluster, is_one_invocation=False)
    assert cluster.history.final_step - cluster.history.report["steps_committed"] >= acknowledged_step

"""The promise audit on random configurations: `run` for even seeds and `node` for odd ones, with up to 34 nodes.

NUDGE_MATRIX_SEEDS=FIRST-LAST runs other seeds, and NUDGE_MATRIX_WORKLOAD=FILE replaces the random workloads.
"""

import contextlib
import os
import random
import time
from pathlib import Path

import pytest

from cluster_harness import ProcessGroup
from recorded_cluster import RecordedCluster, RecordedLocalCluster
from test_promises import (Fault, check_promises, cut_one_link, drop_outgoing_packets, find_coordinator, isolate_nodes,
                           kill_nodes, pause_nodes, restore_stale_disks, wipe_nodes)
from test_random_campaign import generate_workload

FIRST_SEED, LAST_SEED = map(int, os.environ.get("NUDGE_MATRIX_SEEDS", "2-2").split("-"))
WORKLOAD = os.environ.get("NUDGE_MATRIX_WORKLOAD")
ROUND_COUNT = 4
# Halo batches are relayed from 17 nodes on.
NODE_COUNTS = [18, 5, 6, 8, 20, 34]


def create_cluster(processes: ProcessGroup, seed: int, generator: random.Random) -> RecordedCluster:
    node_count = generator.choice(NODE_COUNTS)
    workload = processes.output_directory / "workload.toml"
    workload.write_text(Path(WORKLOAD).read_text() if WORKLOAD else generate_workload(generator))
    options: list[object] = ["--workers", generator.choice([1, 2, 4]),
                             "--policy", generator.choice(["tiles", "tiles", "shuffle", "barrier"])]
    if generator.random() < 0.25:
        options += ["--archive", processes.output_directory / "archive"]
    cluster_type = RecordedCluster if seed % 2 else RecordedLocalCluster
    cluster = cluster_type(processes, workload, node_count, *options, scale=1 if WORKLOAD else min(node_count, 12),
                           commit_interval=generator.choice([1, 1, 2, 3]))
    print(cluster_type.__name__, node_count, *cluster.options)
    return cluster


def inject_faults(cluster: RecordedCluster, generator: random.Random, candidates: list[int],
                  lossless_faults: list[Fault]) -> None:
    """Two nodes fail and may lose their disks. Then the run must go on, or a third of the nodes fail too."""
    coordinator = find_coordinator(cluster)
    targets = generator.sample(candidates, 2)
    if generator.random() < 0.4 and coordinator in set(candidates) - set(targets):
        targets[generator.randrange(2)] = coordinator
    with contextlib.ExitStack() as active_faults:

        def start_fault(faults: list[Fault], indexes: list[int]) -> None:
            fault = generator.choice(faults)
            cluster.record_fault(f"{fault.__name__} {indexes}")
            active_faults.enter_context(fault(cluster, indexes))
            time.sleep(generator.choice([0, 0.01, 0.05, 0.5, 2.5]))

        start_fault([*lossless_faults, wipe_nodes, restore_stale_disks], targets[:1])
        start_fault([*lossless_faults, wipe_nodes], targets[1:])
        if generator.random() < 0.5:
            cluster.wait_for_commits(2)
            cluster.call_export(cluster.history.get_acknowledged_step(), must_succeed=True)
        else:
            others = [index for index in candidates if index not in targets]
            start_fault(lossless_faults, generator.sample(others, len(cluster.indexes) // 3))
    cluster.record_fault("healed")


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_promises_hold_in_random_configuration(processes: ProcessGroup, seed: int) -> None:
    generator = random.Random(seed)
    with contextlib.closing(create_cluster(processes, seed, generator)) as cluster:
        cluster.start_cluster()
        cluster.start_watch(cluster.indexes, 1, "--report", cluster.directory / "report.json")
        cluster.start_watch(cluster.indexes[::-1], 1)
        cluster.wait_for_commits(3)
        cluster.start_random_calls(seed)
        candidates = list(cluster.indexes)
        faults: list[Fault] = [kill_nodes, pause_nodes]
        if isinstance(cluster, RecordedLocalCluster):
            candidates.remove(generator.choice(candidates))
        else:
            faults += [isolate_nodes, drop_outgoing_packets, cut_one_link]
        for _ in range(ROUND_COUNT):
            inject_faults(cluster, generator, candidates, faults)
        check_promises(cluster)

"""When nodes with empty disks found a run, and when they must not."""

import contextlib
import time
from pathlib import Path

import pytest

from cluster_harness import SMALL_WORKLOAD, BackgroundProcess, ProcessGroup, compute_reference
from recorded_cluster import RecordedCluster

STARTED_NODE_COUNT = 3
# By then, the next SYN retransmission of a pending connect is at least 3 s away.
OUTAGE_DURATION_S = 12


def start_partial_cluster(processes: ProcessGroup, directory: Path, node_count: int,
                          *options: object) -> tuple[list[BackgroundProcess], list[object]]:
    """Starts STARTED_NODE_COUNT of `node_count` nodes on empty disks. Returns them and the --connect arguments."""
    secret_file = directory / "secret"
    secret_file.write_text("the secret of the nodes in this test\n")
    addresses = [processes.reserve_address() for _ in range(node_count)]
    started_addresses = addresses[:STARTED_NODE_COUNT]
    nodes = [
        processes.start_nudge("node", SMALL_WORKLOAD, "--listen", address, "--join", ",".join(addresses), "--nodes",
                              node_count, "--data-dir", directory / f"node{index}", "--secret-file", secret_file,
                              *options)
        for index, address in enumerate(started_addresses)
    ]
    return nodes, ["--connect", ",".join(started_addresses), "--secret-file", secret_file]


def test_new_run_is_founded_by_majority(processes: ProcessGroup, tmp_path: Path) -> None:
    nodes, connect_arguments = start_partial_cluster(processes, tmp_path, 4, "--new-run")
    assert processes.start_nudge("watch", *connect_arguments).wait_for_exit() == compute_reference(SMALL_WORKLOAD, 4)
    for node in nodes:
        node.wait_for_exit()


@pytest.mark.parametrize(("node_count", "options", "expected_remedy"), [
    (4, [], "start the others with --new-run"),
    (6, ["--new-run"], "A new run needs a majority of --nodes"),
])
def test_founding_without_quorum_pauses(processes: ProcessGroup, tmp_path: Path, node_count: int, options: list[str],
                                        expected_remedy: str) -> None:
    _, connect_arguments = start_partial_cluster(processes, tmp_path, node_count, *options)
    watch = processes.start_nudge("watch", *connect_arguments)
    watch.wait_for_stderr(f"{STARTED_NODE_COUNT} of {node_count} nodes are reachable")
    assert expected_remedy in watch.read_stderr()
    assert watch.read_lines() == []


def test_replaced_seeds_that_were_unreachable_until_their_start_join_the_run(processes: ProcessGroup) -> None:
    seeds, others = [0, 1, 2], [3, 4, 5]
    with contextlib.closing(RecordedCluster(processes, SMALL_WORKLOAD, 6, "--keep-last", 2, scale=1,
                                            seed_count=len(seeds))) as cluster:
        cluster.start_cluster()
        cluster.wait_for_status(others, state="running", node_count=6)
        for index in seeds:
            result = cluster.run_client(others, "drain", f"n{index}")
            assert result.returncode == 0, result.stderr
            cluster.nodes.pop(index).wait_for_exit()
        cluster.wipe_disks(seeds)
        cluster.network.partition(seeds, others)
        time.sleep(OUTAGE_DURATION_S)
        cluster.network.heal()
        cluster.start_nodes(seeds)
        cluster.wait_for_status(others, state="running", node_count=6)

"""A new coordinator has the last acknowledged commit in its log, but may have missed its acknowledgement."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from blocked_syncs import install_sync_blocker
from cluster_harness import SMALL_WORKLOAD, ProcessGroup, wait_until
from recorded_cluster import RecordedCluster
from test_promises import find_coordinator, list_others


@pytest.fixture
def blocking_link(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    return install_sync_blocker(tmp_path, monkeypatch)


@pytest.fixture
def cluster(processes: ProcessGroup, blocking_link: Path, node_count: int) -> Iterator[RecordedCluster]:
    with contextlib.closing(RecordedCluster(processes, SMALL_WORKLOAD, node_count)) as cluster:
        cluster.start_cluster()
        cluster.start_watch(cluster.indexes, 1)
        yield cluster


def replace_coordinator(cluster: RecordedCluster, blocking_link: Path, delays_new_term: bool) -> tuple[list[int], int]:
    """Drops the coordinator's packets to the other nodes, and kills it once they have elected a successor. Returns
    those nodes and the last step that a client has seen. The sleeps make it likely that they have missed that step."""

    def count_elections(index: int) -> int:
        return (cluster.get_data_directory(index) / "node.log").read_text().count("coordinating in term")

    cluster.wait_for_full_health()
    election_counts = [count_elections(index) for index in cluster.indexes]
    coordinator = find_coordinator(cluster)
    others = list_others(cluster, [coordinator])
    cluster.start_watch([coordinator], 1)
    wait_until(lambda: cluster.history.streams[-1].lines, "the coordinator has a client")

    slow_log = f"n{others[0]}/control.log"
    blocking_link.symlink_to(slow_log)
    time.sleep(0.5)
    cluster.network.partition([coordinator], others, is_one_way=True)
    blocking_link.unlink()
    time.sleep(0.3)
    if delays_new_term:
        blocking_link.symlink_to(slow_log)
    step = cluster.history.get_acknowledged_step()
    wait_until(lambda: any(count_elections(index) > election_counts[index] for index in others),
               "another node is the coordinator")
    cluster.kill_nodes([coordinator])
    return others, step


def check_step_is_not_denied(cluster: RecordedCluster, indexes: list[int], step: int) -> None:
    export = cluster.run_client(indexes, "export", "--step", step, "--output", cluster.directory / "step.raw")
    assert "is not committed" not in export.stderr
    status = cluster.call_status(indexes)
    assert status and (status["state"] != "running" or status["committed_step"] >= step), status


def check_step_is_listed(cluster: RecordedCluster, indexes: list[int], step: int) -> None:
    listing = cluster.run_client(indexes, "list-steps")
    assert f"{step} nodes" in listing.stdout.splitlines() or "may be stale" in listing.stderr, listing.stderr
    series = cluster.run_client(indexes, "series")
    assert f"\n{step}," in series.stdout or "may be stale" in series.stderr, series.stderr


@pytest.mark.parametrize("node_count", [5])
def test_new_coordinator_does_not_deny_an_acknowledged_step(cluster: RecordedCluster, blocking_link: Path) -> None:
    others, step = replace_coordinator(cluster, blocking_link, delays_new_term=True)
    check_step_is_not_denied(cluster, others, step)
    blocking_link.unlink()
    check_step_is_listed(cluster, others, step)

    cluster.network.heal()
    cluster.start_nodes(list_others(cluster, others))
    cluster.wait_for_full_health()
    export = cluster.run_client(others, "export", "--step", step, "--output", cluster.directory / "step.raw")
    assert export.returncode == 0, export.stderr


@pytest.mark.parametrize("node_count", [3])
def test_paused_new_coordinator_does_not_omit_an_acknowledged_step(cluster: RecordedCluster,
                                                                   blocking_link: Path) -> None:
    others, step = replace_coordinator(cluster, blocking_link, delays_new_term=False)
    cluster.wait_for_status(others, state="paused")
    check_step_is_not_denied(cluster, others, step)
    check_step_is_listed(cluster, others, step)
    earlier_series = cluster.run_client(others, "series", "--to", 1)
    assert earlier_series.returncode == 0, earlier_series.stderr

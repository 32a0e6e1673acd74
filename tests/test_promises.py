"""Injects faults into a loaded cluster, and checks the clients' record against each promise.

NUDGE_FAULT_SEEDS=FIRST-LAST runs the random schedule with other seeds.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

import pytest

from client_history import PROMISE_CHECKS, Outage, check_exactly_once
from cluster_harness import NUDGE, SMALL_WORKLOAD, TIMEOUT_S, ProcessGroup, wait_until
from recorded_cluster import RecordedCluster

CLUSTER_SIZE = 6
FIRST_SEED, LAST_SEED = map(int, os.environ.get("NUDGE_FAULT_SEEDS", "1-2").split("-"))

# Entering injects the fault on the given nodes, and leaving ends it.
Fault = Callable[[RecordedCluster, list[int]], contextlib.AbstractContextManager[None]]


def list_others(cluster: RecordedCluster, targets: list[int]) -> list[int]:
    return [index for index in cluster.indexes if index not in targets]


@contextlib.contextmanager
def kill_nodes(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    cluster.kill_nodes(targets)
    yield
    cluster.start_nodes(targets)


@contextlib.contextmanager
def wipe_nodes(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    with kill_nodes(cluster, targets):
        cluster.wipe_disks(targets)
        yield


@contextlib.contextmanager
def restore_stale_disks(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    backups = {index: cluster.directory / f"backup{index}" for index in targets}
    with kill_nodes(cluster, targets):
        for index, backup in backups.items():
            shutil.copytree(cluster.get_data_directory(index), backup)
    cluster.wait_for_full_health()
    with wipe_nodes(cluster, targets):
        for index, backup in backups.items():
            backup.rename(cluster.get_data_directory(index))
        yield


@contextlib.contextmanager
def pause_nodes(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    cluster.signal_nodes(targets, signal.SIGSTOP)
    yield
    cluster.signal_nodes(targets, signal.SIGCONT)


@contextlib.contextmanager
def isolate_nodes(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    cluster.network.partition(targets, list_others(cluster, targets))
    yield
    cluster.network.heal()


@contextlib.contextmanager
def drop_outgoing_packets(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    cluster.network.partition(targets, list_others(cluster, targets), is_one_way=True)
    yield
    cluster.network.heal()


@contextlib.contextmanager
def cut_one_link(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    cluster.network.partition(targets[:1], [(targets[1:] or list_others(cluster, targets))[0]])
    yield
    cluster.network.heal()


FAULTS: list[Fault] = [kill_nodes, wipe_nodes, restore_stale_disks, pause_nodes, isolate_nodes, drop_outgoing_packets,
                       cut_one_link]


@pytest.fixture
def cluster(processes: ProcessGroup, request: pytest.FixtureRequest) -> Iterator[RecordedCluster]:
    """A running cluster with clients. An indirect parameter gives further node options."""
    options = getattr(request, "param", ())
    with contextlib.closing(RecordedCluster(processes, SMALL_WORKLOAD, CLUSTER_SIZE, "--cost-scale", 3,
                                            *options)) as cluster:
        cluster.start_cluster()
        cluster.start_watch(cluster.indexes, 1, "--report", cluster.directory / "report.json")
        cluster.start_watch(cluster.indexes[::-1], 3)
        cluster.wait_for_commits()
        cluster.start_random_calls(seed=0)
        yield cluster


def find_coordinator(cluster: RecordedCluster) -> int:
    addresses = [cluster.get_addresses([index]) for index in cluster.indexes]
    return addresses.index(cluster.wait_for_full_health()["coordinator"])


def check_promises(cluster: RecordedCluster, is_one_invocation: bool = True) -> None:
    """Stops the run. A report covers one invocation, so the task count can be checked only if there was one."""
    cluster.wait_for_full_health()
    reference = cluster.stop_run()
    cluster.history.report = json.loads((cluster.directory / "report.json").read_text())
    for check_promise in PROMISE_CHECKS:
        if is_one_invocation or check_promise is not check_exactly_once:
            check_promise(cluster.history, reference)


@pytest.mark.parametrize("fault", FAULTS)
def test_run_continues_during_fault_of_coordinator_and_another_node(cluster: RecordedCluster, fault: Fault) -> None:
    coordinator = find_coordinator(cluster)
    targets = [coordinator, (coordinator + 1) % CLUSTER_SIZE]
    cluster.record_fault(f"{fault.__name__} {targets}")
    with fault(cluster, targets):
        saved_step = cluster.history.get_acknowledged_step()
        cluster.wait_for_commits(10)
        cluster.call_export(saved_step, must_succeed=True)
    check_promises(cluster)


@pytest.mark.parametrize("cluster, seed", [
    (("--policy", "shuffle", "--workers", 2) if seed % 2 else (), seed) for seed in range(FIRST_SEED, LAST_SEED + 1)
], indirect=["cluster"])
def test_random_overlapping_faults(cluster: RecordedCluster, seed: int) -> None:
    """The second fault strikes during the recovery from the first, and both end at an arbitrary moment."""
    generator = random.Random(seed)
    for _ in range(5):
        cluster.wait_for_full_health()
        with contextlib.ExitStack() as active_faults:
            choices = [FAULTS, [fault for fault in FAULTS if fault is not restore_stale_disks]]
            for target, faults in zip(generator.sample(cluster.indexes, 2), choices):
                fault = generator.choice(faults)
                cluster.record_fault(f"{fault.__name__} {target}")
                active_faults.enter_context(fault(cluster, [target]))
                time.sleep(generator.choice([0, 0.01, 0.05, 0.5, 2.5]))
        cluster.record_fault("healed")
    check_promises(cluster)


@contextlib.contextmanager
def split_into_pairs(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    with isolate_nodes(cluster, targets):
        cluster.network.partition(targets[:2], targets[2:])
        yield


@pytest.mark.parametrize("fault", [kill_nodes, pause_nodes, split_into_pairs])
def test_run_pauses_while_only_two_nodes_are_connected(cluster: RecordedCluster, fault: Fault) -> None:
    coordinator = find_coordinator(cluster)
    survivors = [coordinator, (coordinator + 1) % CLUSTER_SIZE]
    cluster.record_fault(f"{fault.__name__} on all but {survivors}")
    with fault(cluster, list_others(cluster, survivors)):
        answering_nodes = cluster.indexes if fault is split_into_pairs else survivors
        statuses = [cluster.wait_for_status([index], state="paused") for index in answering_nodes]
        first_step = cluster.history.get_acknowledged_step()
        time.sleep(2)
        cluster.audit_disks()
        cluster.history.outages.append(Outage(statuses, first_step, cluster.history.get_acknowledged_step()))
    check_promises(cluster)


@pytest.mark.parametrize("command", ["status", "export"])
def test_partitioned_node_does_not_mislead_a_client(cluster: RecordedCluster, command: str) -> None:
    target = CLUSTER_SIZE - 1
    cluster.wait_for_full_health()

    def run_on_target_host(*arguments: object) -> subprocess.CompletedProcess[str]:
        argv = [*cluster.network.hosts[target].get_command_prefix(), NUDGE, *arguments, "--data-dir",
                cluster.get_data_directory(target)]
        return subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=TIMEOUT_S)

    def has_lost_coordinator() -> bool:
        status = json.loads(run_on_target_host("status", "--json").stdout)
        return bool(status["state"] == "paused" and not status["coordinator"])

    with isolate_nodes(cluster, [target]):
        wait_until(has_lost_coordinator, "the partitioned node is paused without a coordinator")
        if command == "status":
            cluster.wait_for_status([target], state="running", node_count=CLUSTER_SIZE - 1)
        else:
            # The directory must lack records, whatever the placement is.
            for path in cluster.get_data_directory(target).glob("*.segment"):
                path.write_bytes(b"")
            error = run_on_target_host("export", "--step", 3, "--output", cluster.directory / "step.raw").stderr
            assert "may be stale" in error and "no available disk" not in error


def test_whole_cluster_restarts_with_two_empty_disks(cluster: RecordedCluster) -> None:
    for wiped_nodes in ([0, 1], [4, 2]):
        cluster.wait_for_full_health()
        cluster.record_fault(f"kill all nodes and wipe {wiped_nodes}")
        with kill_nodes(cluster, cluster.indexes):
            cluster.audit_disks()
            cluster.wipe_disks(wiped_nodes)
            acknowledged_step = cluster.history.get_acknowledged_step()
    check_promises(cluster, is_one_invocation=False)
    # A step that was rolled back is computed again with the same digest, which only the report reveals.
    assert cluster.history.final_step - cluster.history.report["steps_committed"] >= acknowledged_step


def test_broken_links_evict_nobody(cluster: RecordedCluster) -> None:
    """The coordinator keeps one working link, for longer than the timeout of the others."""
    coordinator = find_coordinator(cluster)
    cluster.record_fault(f"all links of {coordinator} but one")
    cluster.network.partition([coordinator], list_others(cluster, [coordinator])[1:])
    end_time = time.monotonic() + 10
    while time.monotonic() < end_time:
        cluster.wait_for_commits()
    cluster.network.heal()
    cluster.wait_for_commits()
    logs = [(cluster.get_data_directory(index) / "node.log").read_text() for index in cluster.indexes]
    assert "relay through other members" in logs[coordinator]
    assert not any("evicting" in log for log in logs)
    check_promises(cluster)


@contextlib.contextmanager
def freeze_nodes_periodically(cluster: RecordedCluster, targets: list[int]) -> Iterator[None]:
    """Each freeze is shorter than the failure detector's timeout."""
    has_ended = threading.Event()

    def repeat_freezes() -> None:
        while not has_ended.wait(0.01):
            with pause_nodes(cluster, targets):
                time.sleep(0.2)

    thread = threading.Thread(target=repeat_freezes)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def test_degraded_coordinator_is_named_and_replaced(cluster: RecordedCluster) -> None:
    coordinator = find_coordinator(cluster)
    address = cluster.get_addresses([coordinator])
    others = list_others(cluster, [coordinator])

    def is_excluded() -> bool:
        status = cluster.wait_for_status(others, state="running", node_count=CLUSTER_SIZE)
        name = next(node["name"] for node in status["nodes"] if node["address"] == address)
        is_named = any(warning.startswith(f"{name} is degraded") for warning in status["warnings"])
        return is_named and status["coordinator"] != address

    cluster.record_fault(f"freeze_nodes_periodically {coordinator}")
    with freeze_nodes_periodically(cluster, [coordinator]):
        wait_until(is_excluded, f"node {coordinator} is degraded and is not the coordinator")
        page_path = cluster.directory / "dashboard.html"
        cluster.run_client(others, "dashboard", "--output", page_path)
        assert " is degraded: its " in page_path.read_text()
        cluster.wait_for_commits(10)
        cluster.call_export(cluster.history.get_acknowledged_step(), must_succeed=True)
    check_promises(cluster)

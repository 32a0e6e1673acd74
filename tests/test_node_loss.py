"""What the loss of nodes costs, and that busy nodes are not mistaken for lost ones."""

import itertools
import json
import os
import shutil
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from cluster_harness import (SMALL_WORKLOAD, WORKLOAD_DIRECTORY, LocalCluster, ProcessGroup, compute_reference,
                             export_reference, export_step)


@pytest.mark.parametrize("pair", list(itertools.combinations(range(6), 2)), ids=str)
def test_saved_steps_survive_loss_of_two_nodes_and_their_disks(
        pair: tuple[int, int], start_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    cluster = start_cluster(6, "--cost-scale", 8)
    cluster.run.wait_for_lines(6)
    cluster.kill_nodes(*pair)
    for index in pair:
        shutil.rmtree(cluster.nodes[index]["data_dir"])
    for step in range(len(cluster.run.read_lines()), 0, -1):
        exported = export_step(step, tmp_path / "step.raw", *cluster.get_connect_arguments())
        assert exported == export_reference(SMALL_WORKLOAD, 3, step, tmp_path / "reference.raw"), f"step {step}"
    cluster.run.wait_for_more_lines(3)
    lines = cluster.stop_run()
    assert lines == compute_reference(SMALL_WORKLOAD, 3, len(lines))


def test_only_the_dead_nodes_work_is_run_again(processes: ProcessGroup, data_directory: Path, tmp_path: Path) -> None:
    report_path = tmp_path / "report.json"
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 8, "--steps", 10, "--cost-scale", 12, "--report",
                           report_path)
    cluster.run.wait_for_lines(3)
    cluster.kill_nodes(5)
    assert cluster.run.wait_for_exit() == compute_reference(SMALL_WORKLOAD, 8, 10)
    report = json.loads(report_path.read_text())
    assert 0 < report["tasks_reexecuted"] < report["tasks_applied"] / report["steps_committed"]


@pytest.fixture
def single_core() -> Iterator[None]:
    """Confines this process, and the processes that it starts, to one core."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    yield
    os.sched_setaffinity(0, cores)


@pytest.mark.usefixtures("single_core")
def test_no_eviction_on_an_oversubscribed_core(processes: ProcessGroup, data_directory: Path) -> None:
    """24 workers share one core with a busy process of normal priority."""
    processes.start_process(sys.executable, "-c", "while True: pass")
    cluster = LocalCluster(processes, data_directory, WORKLOAD_DIRECTORY / "campaign.toml", 12, "--workers", 2,
                           "--scale", 2, "--keep-last", 2)
    cluster.run.wait_for_lines(1)
    first_status = cluster.wait_for_status(state="running", node_count=12)
    cluster.run.wait_for_more_lines(4)
    assert cluster.get_status()["epoch"] == first_status["epoch"]
    cluster.stop_run()

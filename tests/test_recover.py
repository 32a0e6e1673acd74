"""`recover` continues a run whose voters are lost for good."""

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

from cluster_harness import SMALL_WORKLOAD, LocalCluster, compute_reference, get_status, run_nudge, wait_until


def run_recover(directory: Path, expected_code: int = 0) -> subprocess.CompletedProcess[str]:
    return run_nudge("recover", "--data-dir", directory, expected_code=expected_code)


def test_one_surviving_disk_continues_on_new_nodes(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3, "--cost-scale", 8)
    cluster.run.wait_for_lines(5)
    survivor_directory = Path(cluster.nodes[0]["data_dir"])
    assert "in use" in run_recover(survivor_directory, expected_code=1).stderr
    saved_lines = cluster.stop_run()

    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data_dir"])
        node["argv"][node["argv"].index("--name") + 1] += "-replacement"
        node["argv"][node["argv"].index("--listen") + 1] = cluster.processes.reserve_address()
    for index in range(3):
        cluster.restart_node(index)
    connect_arguments = cluster.get_connect_arguments(0)
    wait_until(lambda: "nudge recover" in cluster.get_status()["reason"] or None, "the status asks for `recover`")

    cluster.kill_nodes(0)
    assert f"commits up to step {len(saved_lines)}" in run_recover(survivor_directory).stdout
    cluster.restart_node(0)
    watcher = cluster.processes.start_nudge("watch", *connect_arguments)
    watcher.wait_for_lines(len(saved_lines) + 3)
    lines = watcher.read_lines()
    assert lines == compute_reference(SMALL_WORKLOAD, 3, len(lines))
    assert len(get_status(*connect_arguments)["nodes"]) == 3


def test_restored_backup_does_not_complete_a_majority(start_cluster: Callable[..., LocalCluster],
                                                      tmp_path: Path) -> None:
    cluster = start_cluster(3, "--cost-scale", 8)
    cluster.run.wait_for_lines(5)
    cluster.stop_run()
    restored_directory, lost_directory = (Path(node["data_dir"]) for node in cluster.nodes[1:])
    shutil.copytree(restored_directory.rename(tmp_path / "backup"), restored_directory)
    shutil.rmtree(lost_directory)
    for index in range(3):
        cluster.restart_node(index)
    wait_until(lambda: "Copied, and possibly outdated: n01." in cluster.get_status()["reason"], "the run pauses")


def test_directory_without_a_run_is_refused(tmp_path: Path) -> None:
    assert "holds no run" in run_recover(tmp_path, expected_code=1).stderr

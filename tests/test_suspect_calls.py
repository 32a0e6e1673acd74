"""What several losses of nodes during one task do to that task, whether it is their cause or not."""

import json
import os
import signal

import pytest

from cluster_harness import get_status, is_process_alive, wait_until
from test_kernel_failures import APPLICATION, expected_lines, start_failing  # noqa: F401
from test_reported_state import NodeProcesses

NODE_COUNT = 10


def kill_nodes_during_task(data_directory, marker_directory, other_count, owner_count):
    """Kills `other_count` other nodes, then `owner_count` owners of the waiting task, and releases the task."""
    def is_repaired():
        status = get_status("--data-dir", data_directory)
        return (len(status["nodes"]), status["min_copies"]) == (len(live_pids), 3)

    live_pids = {node["pid"] for node in json.loads((data_directory / "cluster.json").read_text())["nodes"]}
    for kill_count in range(other_count + owner_count):
        wait_until(is_repaired, "the remaining nodes have 3 copies")
        marker = wait_until(lambda: next(marker_directory.glob("running-*"), None), "a node runs the task")
        pid = int(marker.name.removeprefix("running-"))
        if kill_count < other_count:
            pid = max(live_pids - {pid})
        else:
            marker.rmdir()
        live_pids.remove(pid)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda pid=pid: not is_process_alive(pid), "the node has died")
    (marker_directory / "release").touch()


def test_task_that_reads_an_open_file_is_unaffected_by_losses(data_directory, tmp_path, start_failing,  # noqa: F811
                                                              expected_lines):  # noqa: F811
    run = start_failing("read_table", APPLICATION, "run", "--nodes", NODE_COUNT, "--policy", "none", "--data-dir",
                        data_directory)
    run.wait_for_lines(3)
    kill_nodes_during_task(data_directory, tmp_path, other_count=2, owner_count=2)
    assert run.wait_for_exit() == expected_lines


@pytest.mark.xfail(reason="a fatal task and four unrelated failures give the survivors the same history", strict=False)
def test_correct_task_is_not_blamed_for_nodes_that_stay_absent(data_directory, tmp_path, start_failing,  # noqa: F811
                                                               expected_lines):  # noqa: F811
    run = start_failing("wait_for_release", APPLICATION, "run", "--nodes", NODE_COUNT, "--policy", "none",
                        "--data-dir", data_directory)
    run.wait_for_lines(3)
    kill_nodes_during_task(data_directory, tmp_path, other_count=0, owner_count=4)
    assert run.wait_for_exit() == expected_lines


@pytest.mark.xfail(reason="the losses of nodes that return only delay a task", strict=False)
def test_task_that_causes_sigkill_fails_the_run_although_its_nodes_restart(processes, data_directory,
                                                                           start_failing):  # noqa: F811
    cluster = NodeProcesses(processes, data_directory, 5)
    nodes = [start_failing("sigkill", APPLICATION, "node", "--restart", "--nodes", 5, "--listen", address, "--join",
                           ",".join(cluster.addresses), "--secret-file", cluster.secret_file, "--data-dir",
                           cluster.get_directory(index)) for index, address in enumerate(cluster.addresses)]

    def has_failed():
        return any(node.process.poll() == 1 for node in nodes)

    def is_delayed_again():
        return any("is delayed by 60 s" in node.read_stderr() for node in nodes)

    wait_until(lambda: has_failed() or is_delayed_again(), "the run fails, or delays the task for the second time")
    assert has_failed()

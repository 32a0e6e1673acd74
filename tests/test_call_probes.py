"""A task in which several nodes were lost runs in a child process first, which shows whether it is the cause."""

import os
import signal

from cluster_harness import get_status, is_process_alive, wait_until
from test_kernel_failures import APPLICATION, expected_lines, start_failing  # noqa: F401
from test_reported_state import NodeProcesses


def test_task_that_causes_sigkill_fails_the_run_although_its_nodes_restart(processes, data_directory,
                                                                           start_failing):  # noqa: F811
    cluster = NodeProcesses(processes, data_directory, 5)
    nodes = [start_failing("sigkill", APPLICATION, "node", "--restart", "--nodes", 5, "--listen", address, "--join",
                           ",".join(cluster.addresses), "--secret-file", cluster.secret_file, "--data-dir",
                           cluster.get_directory(index)) for index, address in enumerate(cluster.addresses)]
    wait_until(lambda: any("also ended a child process" in node.read_stderr() for node in nodes), "the run fails")
    # A restarted process has seen no loss, and may run the task before its log names it.
    assert sum(node.read_stderr().count("signal 9") for node in nodes) <= 7


def test_correct_task_is_not_blamed_for_nodes_that_stay_absent(data_directory, tmp_path, start_failing,  # noqa: F811
                                                               expected_lines):  # noqa: F811
    node_count = 10
    run = start_failing("wait_for_release", APPLICATION, "run", "--nodes", node_count, "--policy", "none",
                        "--data-dir", data_directory)
    run.wait_for_lines(3)

    def is_repaired(member_count):
        status = get_status("--data-dir", data_directory)
        return (len(status["nodes"]), status["min_copies"]) == (member_count, 3)

    for kill_count in range(4):
        wait_until(lambda count=node_count - kill_count: is_repaired(count), "the remaining nodes have 3 copies")
        marker = wait_until(lambda: next(tmp_path.glob("running-*"), None), "a node runs the task")
        marker.rmdir()
        pid = int(marker.name.removeprefix("running-"))
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda pid=pid: not is_process_alive(pid), "the node has died")
    (tmp_path / "release").touch()
    assert run.wait_for_exit() == expected_lines

"""A run that needs no operator: lost records, killed and hung nodes, and a pause that does not end."""

import ctypes
import json
import os
import signal
from pathlib import Path

from cluster_harness import (EXIT_RESUMABLE, SMALL_WORKLOAD, BackgroundProcess, LocalCluster, ProcessGroup,
                             compute_reference, get_status, run_nudge, wait_until)
from test_reported_state import NodeProcesses

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
SURVIVORS = (0, 2, 3, 5, 6, 8)


def get_watched_pid(watchdog: BackgroundProcess) -> int:
    pid = watchdog.process.pid
    return int(wait_until(lambda: Path(f"/proc/{pid}/task/{pid}/children").read_text().split(), "a node runs")[0])


def lose_replica_set(cluster: NodeProcesses) -> None:
    """A replica set is a third of the ring apart. This one has at most 2 of the 5 voters."""
    for index in (1, 4, 7):
        cluster.nodes[index].process.send_signal(signal.SIGSTOP)
    for index in (1, 4, 7):
        cluster.kill_node(index)


def test_run_continues_after_the_loss_of_a_replica_set(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 9)
    cluster.start_nodes(range(9), "--nodes", 9, "--recompute-after", 2)
    cluster.wait_until_running(10)
    watch = processes.start_nudge("watch", *cluster.location)
    watch.wait_for_lines(10)
    lose_replica_set(cluster)
    cluster.nodes[0].wait_for_stderr("computing lost steps again from step 0")
    cluster.wait_until_running(get_status(*cluster.location)["committed_step"] + 5)
    cluster.stop_run()
    lines = watch.wait_for_exit()
    assert lines == compute_reference(SMALL_WORKLOAD, 1, len(lines))
    run_nudge("verify", "--data-dir", *(cluster.get_directory(index) for index in SURVIVORS))


def test_report_covers_the_steps_before_a_recomputation(processes: ProcessGroup, data_directory: Path,
                                                        tmp_path: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 9)
    for index in range(9):
        cluster.start_nodes([index], "--nodes", 9, "--recompute-after", 2, "--report", tmp_path / f"{index}.json")
    cluster.wait_until_running(10)
    lose_replica_set(cluster)
    cluster.nodes[0].wait_for_stderr("computing lost steps again from step 0")
    cluster.wait_until_running(get_status(*cluster.location)["committed_step"] + 5)
    watch = processes.start_nudge("watch", *cluster.location)
    watch.wait_for_lines(1)
    cluster.stop_run()
    step_count = len(watch.wait_for_exit())
    run_nudge("reference", SMALL_WORKLOAD, "--scale", 1, "--cost-scale", 0, "--steps", step_count, "--report",
              tmp_path / "reference.json")
    expected_task_count = json.loads((tmp_path / "reference.json").read_text())["tasks_applied"]
    for index in SURVIVORS:
        report = json.loads((tmp_path / f"{index}.json").read_text())
        assert (report["steps_committed"], report["tasks_applied"]) == (step_count, expected_task_count)
        assert report["wall_s"] > report["commit_gap_s_max"] >= 2 and report["node_count"] == 9


def test_recomputation_from_the_origin_continues_after_a_stop(processes: ProcessGroup, data_directory: Path,
                                                              tmp_path: Path) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--scale", 1, "--steps", 7, "--data-dir", tmp_path / "source")
    options = ["--recompute-after", 2, "--from", tmp_path / "source", "--keep-last", 2]
    cluster = NodeProcesses(processes, data_directory, 9)
    cluster.start_nodes(range(9), "--nodes", 9, *options)
    cluster.wait_until_running(60)
    lose_replica_set(cluster)
    cluster.nodes[0].wait_for_stderr("computing lost steps again from step 7")
    cluster.nodes[0].process.send_signal(signal.SIGTERM)
    cluster.wait_for_exits(EXIT_RESUMABLE)
    final_step = get_status("--data-dir", cluster.get_directory(0))["committed_step"] + 10
    cluster.start_nodes(SURVIVORS, "--nodes", 6, *options, step_count=final_step)
    cluster.wait_for_exits(0)
    lines = run_nudge("watch", "--data-dir", *map(cluster.get_directory, SURVIVORS)).stdout.splitlines()
    assert lines == compute_reference(SMALL_WORKLOAD, 1, final_step)


def test_killed_node_is_restarted_three_times(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(4), "--nodes", 4, "--keep-last", 2, "--restart")
    for _ in range(4):
        cluster.wait_until_running()
        os.kill(get_watched_pid(cluster.nodes[3]), signal.SIGKILL)
        wait_until(lambda: len(get_status(*cluster.location)["nodes"]) == 3, "the node is evicted")
    node = cluster.nodes.pop(3)
    node.wait_for_exit(128 + signal.SIGKILL)
    assert node.read_stderr().count("is started again") == 3
    cluster.nodes[0].process.send_signal(signal.SIGTERM)
    cluster.wait_for_exits(EXIT_RESUMABLE)


def test_node_with_a_hung_main_thread_is_restarted(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes(range(3), "--nodes", 3, "--keep-last", 2, "--restart", "--hang-timeout", 5)
    step = cluster.wait_until_running()["committed_step"]
    pid = get_watched_pid(cluster.nodes[2])
    # Stops the main thread alone, which the watchdog cannot tell from an endless loop.
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert ctypes.CDLL(None).ptrace(request, pid, None, None) == 0
    cluster.nodes[2].wait_for_stderr("main thread has hung for 5 s")
    while not os.WIFSIGNALED(os.waitpid(pid, 0)[1]):
        pass
    cluster.nodes[2].wait_for_stderr("is started again")
    cluster.wait_until_running(max(step, get_status(*cluster.location)["committed_step"]) + 5)


def test_paused_run_stops_after_the_maximum_pause(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes(range(3), "--nodes", 3, "--max-pause", 8)
    cluster.wait_until_running()
    cluster.kill_node(2)
    node = cluster.nodes[0]
    cluster.wait_for_exits(EXIT_RESUMABLE)
    assert "has been paused for the --max-pause of 8 s" in node.read_stderr()


def test_stop_after_the_maximum_pause_is_not_reported_as_a_finish(data_directory: Path) -> None:
    command = ["run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory]
    run_nudge(*command, "--steps", 70, "--keep-last", 1)
    for path in data_directory.glob("*/*.segment"):
        path.unlink()
    message = run_nudge(*command, "--steps", 90, "--max-pause", 5, expected_code=EXIT_RESUMABLE).stderr
    assert "paused at step 70" in message and "finished at" not in message


def test_run_stops_after_the_maximum_pause_although_its_lost_nodes_are_frozen(processes: ProcessGroup,
                                                                              data_directory: Path) -> None:
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 5, "--steps", 1000000, "--max-pause", 4)
    cluster.run.wait_for_lines(2)
    for index in range(3):
        cluster.signal_node(index, signal.SIGSTOP)
    cluster.run.wait_for_exit(EXIT_RESUMABLE)

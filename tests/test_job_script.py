"""Functions of the job script's monitors. check_slurm.py runs the whole script."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from cluster_harness import REPOSITORY, TIMEOUT_S, ProcessGroup, wait_until
from test_reported_state import NodeProcesses

HANG_TIMEOUT_S = 300


def extract_functions(*names: str) -> str:
    script = (REPOSITORY / "scripts" / "campaign.sbatch").read_text()
    return "".join(re.findall(rf"^(?:{'|'.join(names)})\(\) {{\n.*?^}}\n", script, re.MULTILINE | re.DOTALL))


def has_live_node(data_directory: Path, elapsed_time_s: int) -> bool:
    """The result of the script's second check, after its clock has advanced by `elapsed_time_s`."""
    functions = extract_functions("is_node_hung", "has_live_node")
    commands = (f"set -euo pipefail\n{functions}has_live_node\nsleep 0.5\nSECONDS=$((SECONDS + {elapsed_time_s}))\n"
                "if has_live_node; then echo live; fi")
    return subprocess.check_output(["bash", "-c", commands], env={**os.environ, "data_directory": str(data_directory)},
                                   timeout=TIMEOUT_S) == b"live\n"


def test_node_with_a_blocked_main_thread_is_hung(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes([0], "--nodes", 3)
    cluster.nodes[0].wait_for_stderr("paused")
    wait_until(lambda: has_live_node(cluster.get_directory(0), HANG_TIMEOUT_S), "the paused node counts as live")

    directory = cluster.get_directory(1)
    directory.mkdir()
    os.mkfifo(directory / "node.log")
    cluster.start_nodes([1], "--nodes", 3)
    wait_until(lambda: len(os.listdir(directory)) > 1, "the second node has started")
    wait_until(lambda: not has_live_node(directory, HANG_TIMEOUT_S), "the node that opens the FIFO counts as hung")
    assert has_live_node(directory, 60)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_monitor_leaves_no_child_that_holds_its_output(tmp_path: Path, signal_number: int) -> None:
    """The child has missed the signal. Slurm would keep the job COMPLETING until the output is closed."""
    (tmp_path / "monitors").mkdir()
    commands = (extract_functions("exit_if_job_ends", "run_backup_monitor")
                + "get_job_state() { echo COMPLETING; }; has_live_node() { false; }\n"
                + "archive_remaining_commits() { :; }\n"
                + 'sleep() { touch "$control_directory/child"; exec sleep infinity; }; run_backup_monitor row')
    with subprocess.Popen(["bash", "-c", commands], env={**os.environ, "control_directory": str(tmp_path)},
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True) as monitor:
        try:
            wait_until((tmp_path / "child").exists, "the monitor has a child")
            monitor.send_signal(signal_number)
            monitor.communicate(timeout=TIMEOUT_S)
            assert monitor.returncode == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(monitor.pid, signal.SIGKILL)


def test_wait_for_a_step_ends_after_30_s_although_each_poll_is_slow(tmp_path: Path) -> None:
    commands = ("set -euo pipefail\n" + extract_functions("wait_for_step_start")
                + f'sleep() {{ echo poll; SECONDS=$((SECONDS + 10)); }}; wait_for_step_start "{tmp_path}" 1 monitor')
    result = subprocess.run(["bash", "-c", commands], capture_output=True, text=True, timeout=TIMEOUT_S, check=True)
    assert 1 <= result.stdout.count("poll") <= 3
    assert "has not started on all hosts within 30 s" in result.stderr


def test_monitor_archives_dead_nodes_before_the_live_ones_exit(tmp_path: Path) -> None:
    """A node without a quorum waits for the others' heartbeats to end, which takes most of the default KillWait."""
    commands = (extract_functions("exit_if_job_ends", "archive_remaining_commits")
                + 'get_job_state() { echo COMPLETING; }; has_control_file() { false; }\n'
                + "has_live_node() { [[ ! -e node-exited ]]; }; sleep() { touch node-exited; }\n"
                + "archive_disks() { if has_live_node; then echo live; false; else echo exited; fi >>calls; }\n"
                + "set -e; control_directory=. archive_directory=.; exit_if_job_ends")
    subprocess.run(["bash", "-c", commands], cwd=tmp_path, timeout=TIMEOUT_S, check=True)
    assert (tmp_path / "calls").read_text().split() == ["live", "exited"]

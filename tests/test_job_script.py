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

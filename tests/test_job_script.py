"""How the job script tells live nodes from hung ones. check_slurm.py runs the whole script."""

import os
import re
import subprocess
from pathlib import Path

from cluster_harness import REPOSITORY, TIMEOUT_S, ProcessGroup, wait_until
from test_reported_state import NodeProcesses

HANG_TIMEOUT_S = 300


def has_live_node(data_directory: Path, elapsed_time_s: int) -> bool:
    """The result of the script's second check, after its clock has advanced by `elapsed_time_s`."""
    script = (REPOSITORY / "scripts" / "campaign.sbatch").read_text()
    functions = "".join(re.findall(r"^(?:is_node_hung|has_live_node)\(\) {\n.*?^}\n", script, re.MULTILINE | re.DOTALL))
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

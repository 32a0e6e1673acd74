"""Reads the logs in data directories, including the commits that are not acknowledged."""

import shutil
import tempfile
from pathlib import Path

from cluster_harness import get_status


def read_logged_step(*node_directories: Path) -> int:
    """Returns the last commit in the log of any of these voters, which may be running. A resume continues from it."""
    steps: list[int] = []
    for node_directory in node_directories:
        with tempfile.TemporaryDirectory() as directory:
            shutil.copy(node_directory / "control.log", directory)
            steps.append(get_status("--data-dir", directory)["committed_step"])
    return max(steps)

"""Readers of crashed nodes' directories deliver every acknowledged step, although one disk has lost its commit."""

import os

import pytest

from cluster_harness import run_nudge
from stored_logs import read_logged_step

# More than the steps whose records can be on a disk before their commit.
STEP_WINDOW = 10


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(STEP_WINDOW)
    return cluster


def crash_cluster(cluster):
    """Returns the last step that `run` has printed."""
    cluster.kill_nodes(0, 1, 2)
    step = len(cluster.run.read_lines())
    cluster.run.process.kill()
    cluster.run.process.wait()
    return step


def crash_and_roll_back(cluster, *patterns):
    """Rewrites the files that match `patterns` in place, with their contents of STEP_WINDOW steps earlier."""
    # The commit histories lag by up to 1.5 s. Their former contents make that lag independent of the timing.
    patterns += ("n*/commits-*.log",)

    def list_files():
        return [path for pattern in patterns for path in cluster.directory.glob(pattern)]

    snapshot = {path: path.read_bytes() for path in list_files()}
    cluster.run.wait_for_lines(read_logged_step(cluster.directory / "n01") + STEP_WINDOW)
    step = crash_cluster(cluster)
    for path in list_files():
        if path in snapshot:
            path.write_bytes(snapshot[path])
        else:
            path.unlink()
    return step


def test_truncated_log_hides_no_step(cluster):
    step = crash_cluster(cluster)
    log_path = cluster.directory / "n01" / "control.log"
    os.truncate(log_path, log_path.stat().st_size - 1)
    assert cluster.get_status()["committed_step"] >= step
    assert len(run_nudge("watch", "--data-dir", cluster.directory).stdout.splitlines()) >= step


def test_rolled_back_disk_hides_no_step(cluster):
    step = crash_and_roll_back(cluster, "n01/control.log", "n01/*.segment")
    assert cluster.get_status()["committed_step"] >= step


@pytest.mark.xfail(strict=False, reason="such a log equals that of a node that died before it synced the commit")
def test_rolled_back_log_hides_no_step(cluster):
    step = crash_and_roll_back(cluster, "n01/control.log")
    assert cluster.get_status()["committed_step"] >= step

"""Clients learn that a paused run was stopped, whatever stopped it."""

import re
import signal

import pytest
from cluster_harness import EXIT_RESUMABLE, get_status

# Two commits and 6 steps.
MAX_UNCOMMITTED_STEP_COUNT = 8


def pause_run(cluster):
    cluster.run.wait_for_lines(1)
    cluster.kill_nodes(2)
    cluster.wait_for_status(state="paused")


def wait_for_live_steps(cluster):
    """Returns the lines of the steps that the paused nodes have reported. `run` adds those in only 2 of the 3 logs."""
    lines = cluster.run.wait_for_exit(EXIT_RESUMABLE)
    logs = "".join(path.read_text() for path in cluster.directory.glob("n*/stderr.log"))
    paused_step = max(map(int, re.findall(r"paused at step (\d+)", logs)))
    assert 1 <= paused_step <= len(lines) <= paused_step + MAX_UNCOMMITTED_STEP_COUNT
    return lines[:paused_step]


def test_remote_watch_ends_when_a_signal_stops_a_paused_run(start_cluster, processes):
    cluster = start_cluster(3)
    watch = processes.start_nudge("watch", *cluster.get_connect_arguments(), "--timeout", 10)
    watch.wait_for_lines(1)
    pause_run(cluster)
    cluster.run.process.send_signal(signal.SIGTERM)
    expected_lines = wait_for_live_steps(cluster)
    assert watch.wait_for_exit() == expected_lines


def test_remote_watch_ends_when_a_paused_run_reaches_max_pause(start_cluster, processes):
    cluster = start_cluster(3, "--max-pause", 5)
    watch = processes.start_nudge("watch", *cluster.get_connect_arguments(), "--timeout", 30)
    watch.wait_for_lines(1)
    cluster.kill_nodes(2)
    expected_lines = wait_for_live_steps(cluster)
    assert watch.wait_for_exit() == expected_lines


@pytest.mark.xfail(strict=False, reason="a commit that was under way at the kill is read from the 2 logs that have it")
def test_paused_run_prints_only_steps_in_three_logs(start_cluster):
    cluster = start_cluster(3)
    pause_run(cluster)
    cluster.run.process.send_signal(signal.SIGTERM)
    assert wait_for_live_steps(cluster) == cluster.run.wait_for_exit(EXIT_RESUMABLE)


def test_archive_records_the_stop_of_a_paused_run(start_cluster, tmp_path):
    cluster = start_cluster(3, "--archive", tmp_path / "archive")
    pause_run(cluster)
    cluster.stop_run()
    assert get_status("--archive", tmp_path / "archive")["state"] == "finished"

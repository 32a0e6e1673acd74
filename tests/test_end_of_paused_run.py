"""Clients learn that a paused run was stopped, whatever stopped it."""

import json
import re
import signal

import pytest
from cluster_harness import EXIT_RESUMABLE, get_status, run_nudge


def pause_run(cluster):
    cluster.run.wait_for_lines(1)
    cluster.kill_nodes(2)
    cluster.wait_for_status(state="paused")


def test_remote_watch_ends_when_a_signal_stops_a_paused_run(start_cluster, processes):
    cluster = start_cluster(3)
    watch = processes.start_nudge("watch", *cluster.get_connect_arguments(), "--timeout", 10)
    watch.wait_for_lines(1)
    pause_run(cluster)
    cluster.run.process.send_signal(signal.SIGTERM)
    expected_lines = cluster.run.wait_for_exit(EXIT_RESUMABLE)
    assert watch.wait_for_exit() == expected_lines


def test_remote_watch_ends_when_a_paused_run_reaches_max_pause(start_cluster, processes):
    cluster = start_cluster(3, "--max-pause", 5)
    watch = processes.start_nudge("watch", *cluster.get_connect_arguments(), "--timeout", 30)
    watch.wait_for_lines(1)
    cluster.kill_nodes(2)
    expected_lines = cluster.run.wait_for_exit(EXIT_RESUMABLE)
    assert watch.wait_for_exit() == expected_lines


def test_local_watch_ends_when_a_paused_run_reaches_max_pause(start_cluster, processes):
    cluster = start_cluster(3, "--max-pause", 5)
    watch = processes.start_nudge("watch", "--data-dir", cluster.directory, "--timeout", 30)
    watch.wait_for_lines(1)
    cluster.kill_nodes(2)
    cluster.run.wait_for_exit(EXIT_RESUMABLE)
    assert watch.wait_for_exit() == run_nudge("watch", "--data-dir", cluster.directory).stdout.splitlines()


def test_paused_run_prints_only_steps_in_three_logs(start_cluster):
    cluster = start_cluster(3)
    pause_run(cluster)
    cluster.run.process.send_signal(signal.SIGTERM)
    lines = cluster.run.wait_for_exit(EXIT_RESUMABLE)
    logs = "".join(path.read_text() for path in cluster.directory.glob("n*/stderr.log"))
    assert len(lines) == max(map(int, re.findall(r"paused at step (\d+)", logs)))


@pytest.mark.parametrize("is_remote", [False, True])
def test_watch_writes_its_report_after_the_stop_of_a_paused_run(start_cluster, processes, tmp_path, is_remote):
    cluster = start_cluster(3)
    location = cluster.get_connect_arguments() if is_remote else ["--data-dir", cluster.directory]
    watch = processes.start_nudge("watch", *location, "--report", tmp_path / "report.json")
    watch.wait_for_lines(10)
    pause_run(cluster)
    cluster.stop_run()
    lines = watch.wait_for_exit()
    assert 0 < json.loads((tmp_path / "report.json").read_text())["steps_committed"] <= len(lines)


def test_archive_records_the_stop_of_a_paused_run(start_cluster, tmp_path):
    cluster = start_cluster(3, "--archive", tmp_path / "archive")
    pause_run(cluster)
    cluster.stop_run()
    assert get_status("--archive", tmp_path / "archive")["state"] == "finished"

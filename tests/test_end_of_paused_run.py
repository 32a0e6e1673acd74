"""Clients learn that a paused run was stopped, whatever stopped it."""

import signal

from cluster_harness import EXIT_RESUMABLE, get_status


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


def test_archive_records_the_stop_of_a_paused_run(start_cluster, tmp_path):
    cluster = start_cluster(3, "--archive", tmp_path / "archive")
    pause_run(cluster)
    cluster.stop_run()
    assert get_status("--archive", tmp_path / "archive")["state"] == "finished"

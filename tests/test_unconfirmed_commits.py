"""Readers of stopped directories deliver no commit that is in fewer than 3 logs, and hide no acknowledged one."""

import itertools
import shutil
import signal

import pytest

from blocked_syncs import install_sync_blocker
from cluster_harness import EXIT_RESUMABLE, SMALL_WORKLOAD, compute_reference, run_nudge, wait_until
from stored_logs import read_logged_step
from test_kept_steps import list_steps


def watch_directories(*directories):
    return run_nudge("watch", "--data-dir", *directories).stdout.splitlines()


@pytest.fixture
def paused_cluster(start_cluster, tmp_path, monkeypatch):
    """A run with a dead node whose log lacks the last commits of the 2 others. Returns that node's directory too."""
    blocking_link = install_sync_blocker(tmp_path, monkeypatch)
    cluster = start_cluster(3, "--keep-last", 1)
    cluster.run.wait_for_lines(10)
    index = (cluster.find_coordinator() + 1) % 3
    victim, survivor = (cluster.directory / f"n{(index + offset) % 3:02}" for offset in (0, 1))

    def block_log():
        """Returns false, and lets the run continue, if the blocked sync was that of the last possible commit."""
        blocking_link.symlink_to(f"n{index:02}/control.log")
        cluster.wait_for_status(state="paused")
        if read_logged_step(survivor) > read_logged_step(victim):
            return True
        blocking_link.unlink()
        cluster.run.wait_for_more_lines()
        cluster.wait_for_status(state="running")
        return False

    wait_until(block_log, "2 logs have a commit that the third lacks")
    cluster.kill_nodes(index)
    blocking_link.unlink()
    return cluster, victim


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_readers_end_at_the_last_commit_in_three_logs(paused_cluster, tmp_path, signal_number):
    cluster, victim = paused_cluster
    cluster.run.process.send_signal(signal_number)
    printed_lines = cluster.run.wait_for_exit(EXIT_RESUMABLE if signal_number == signal.SIGTERM else -signal_number)
    cluster.wait_for_status(node_count=0)
    step = read_logged_step(victim)
    assert len(printed_lines) <= step
    assert watch_directories(cluster.directory) == compute_reference(SMALL_WORKLOAD, 3, step)
    assert list_steps("--data-dir", cluster.directory)[-1] == step
    status = cluster.get_status()
    assert status["committed_step"] == step
    assert "a resume continues from step" in "".join(status["warnings"])
    run_nudge("export", "--data-dir", cluster.directory, "--step", step, "--output", tmp_path / "step")


def test_delivered_steps_outlast_the_loss_of_any_two_disks(paused_cluster, tmp_path):
    cluster, _ = paused_cluster
    cluster.stop_run()
    expected_lines = watch_directories(cluster.directory)
    names = [f"n{index:02}" for index in range(3)]
    for lost_names in [*itertools.combinations(names, 1), *itertools.combinations(names, 2)]:
        for name in lost_names:
            (cluster.directory / name).rename(tmp_path / name)
        assert watch_directories(cluster.directory)[:len(expected_lines)] == expected_lines
        for name in lost_names:
            (tmp_path / name).rename(cluster.directory / name)


def test_restored_log_hides_no_commit(paused_cluster, tmp_path):
    cluster, victim = paused_cluster
    cluster.stop_run()
    logged_step = read_logged_step(*cluster.directory.glob("n*"))
    shutil.copytree(victim, tmp_path / "backup")
    shutil.rmtree(victim)
    shutil.copytree(tmp_path / "backup", victim)
    assert len(watch_directories(cluster.directory)) == logged_step

"""A consumer that outlasts the nodes reads its remaining steps from the archive."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from cluster_harness import NUDGE, SMALL_WORKLOAD, TIMEOUT_S, LocalCluster, compute_reference, wait_until
import nudge

STEP_COUNT = 12
OUTAGE_S = 5


@pytest.mark.parametrize("uses_addresses", [False, True])
def test_consumer_finds_the_archive_after_the_nodes_have_exited(processes, tmp_path, uses_addresses):
    cluster = LocalCluster(processes, tmp_path / "cluster", SMALL_WORKLOAD, 3, "--scale", 3, "--steps", STEP_COUNT,
                           "--cost-scale", 30, "--keep-last", 1, "--keep-every", 1, "--archive", tmp_path / "archive",
                           "--consumer", "spectra")
    location = cluster.get_connect_arguments() if uses_addresses else ["--data-dir", cluster.directory]
    argv = [NUDGE, "watch", *location, "--consumer", "spectra", "--acknowledge", "--timeout", "5"]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                          bufsize=1) as watch:
        try:
            first_line = watch.stdout.readline()
            # The analysis of the first step lasts until the session has expired, and the nodes have exited.
            cluster.run.wait_for_exit()
            output, errors = watch.communicate("\n" * STEP_COUNT, timeout=TIMEOUT_S)
        finally:
            watch.kill()
    assert watch.returncode == 0, errors
    assert (first_line + output).splitlines() == compute_reference(SMALL_WORKLOAD, 3, STEP_COUNT)


def test_python_consumer_reads_its_steps_from_the_archive(processes, tmp_path):
    cluster = LocalCluster(processes, tmp_path / "cluster", SMALL_WORKLOAD, 3, "--scale", 3, "--steps", 3, "--archive",
                           tmp_path / "archive", "--keep-every", 1, "--consumer", "spectra", "--cost-scale", 100)
    _, addresses, _, secret_file = cluster.get_connect_arguments()
    client = nudge.Client(addresses=addresses, secret_file=secret_file, program=NUDGE)
    archive = nudge.Client(tmp_path / "archive", program=NUDGE)
    steps = []
    for committed in client.watch_steps(consumer="spectra"):
        cluster.run.wait_for_exit()
        steps.append(committed.step)
        assert len(list(client.read_mesh_patches(steps[-1]))) == len(list(archive.read_patches(steps[-1])))
    assert steps == [1, 2, 3] == client.read_series()["step"].tolist()


def test_python_consumer_reads_its_steps_from_the_archive_after_a_stop(processes, tmp_path):
    cluster = LocalCluster(processes, tmp_path / "cluster", SMALL_WORKLOAD, 3, "--scale", 3, "--steps", 100000,
                           "--archive", tmp_path / "archive", "--keep-every", 1, "--consumer", "spectra",
                           "--cost-scale", 100)
    _, addresses, _, secret_file = cluster.get_connect_arguments()
    client = nudge.Client(addresses=addresses, secret_file=secret_file, program=NUDGE)
    archive = nudge.Client(tmp_path / "archive", program=NUDGE)
    with contextlib.closing(client.watch_steps(consumer="spectra")) as steps:
        step = next(steps).step
        seen_step = cluster.get_status()["committed_step"]
        wait_until(lambda: cluster.get_status()["committed_step"] > seen_step, "a further step is committed")
        last_step = len(cluster.stop_run())
        assert len(list(client.read_mesh_patches(step))) == len(list(archive.read_patches(step)))
        assert [committed.step for committed in steps] == list(range(step + 1, last_step + 1))
    assert len(list(client.read_patches(last_step))) == len(list(archive.read_patches(last_step)))
    with pytest.raises(nudge.NudgeError, match="cannot reach the cluster"):
        list(client.read_patches(last_step + 1))


def check_slow_watch_ends_after_a_stop(cluster):
    argv = [NUDGE, "watch", *cluster.get_connect_arguments(), "--acknowledge", "--timeout", "5"]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                          bufsize=1) as watch:
        try:
            first_line = watch.stdout.readline()
            lines = cluster.stop_run()
            output, errors = watch.communicate("\n" * len(lines), timeout=TIMEOUT_S)
        finally:
            watch.kill()
    assert watch.returncode == 0, errors
    assert (first_line + output).splitlines() == lines


def test_watch_ends_after_a_stop_at_the_step_at_which_it_has_connected(processes, tmp_path):
    cluster = LocalCluster(processes, tmp_path / "cluster", SMALL_WORKLOAD, 3, "--scale", 3, "--steps", 100000,
                           "--archive", tmp_path / "archive", "--cost-scale", 300)
    cluster.run.wait_for_lines(1)
    check_slow_watch_ends_after_a_stop(cluster)


def test_watch_ends_after_a_stop_before_the_first_commit_of_a_resume(processes, tmp_path):
    arguments = [processes, tmp_path / "cluster", SMALL_WORKLOAD, 3, "--scale", 3, "--archive", tmp_path / "archive"]
    LocalCluster(*arguments, "--steps", 2).run.wait_for_exit()
    cluster = LocalCluster(*arguments, "--steps", 100000, "--cost-scale", 1000)
    cluster.wait_for_status(state="running")
    check_slow_watch_ends_after_a_stop(cluster)


@pytest.mark.xfail(strict=False, raises=nudge.NudgeError, reason="only a watch waits for unreachable nodes")
def test_python_consumer_reads_its_step_while_all_nodes_restart(start_cluster):
    cluster = start_cluster(3)
    _, addresses, _, secret_file = cluster.get_connect_arguments()
    client = nudge.Client(addresses=addresses, secret_file=secret_file, program=NUDGE)
    with contextlib.closing(client.watch_steps()) as steps, ThreadPoolExecutor() as executor:
        step = next(steps).step
        cluster.kill_nodes(0, 1, 2)
        patches = executor.submit(lambda: list(client.read_patches(step)))
        wait([patches], timeout=OUTAGE_S)
        for index in range(3):
            cluster.restart_node(index)
        assert patches.result(TIMEOUT_S)

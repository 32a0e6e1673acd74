"""A failed command has no later effect, and consumer positions survive failed nodes and archive mounts."""

import fcntl
import secrets
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, NUDGE, SMALL_WORKLOAD, LocalCluster, ProcessGroup,
                             get_status, run_nudge, wait_until)
from network_namespaces import require_namespaces
from test_archive_faults import preload_library
from test_settings import list_verified_steps


def test_commands_refused_by_a_paused_run_have_no_later_effect(start_cluster, processes, tmp_path):
    cluster = start_cluster(3, "--consumer", "spectra")
    location = cluster.get_connect_arguments(0)
    cluster.run.wait_for_lines(10)
    watch = processes.start_nudge("watch", *location, "--consumer", "spectra")
    wait_until(lambda: cluster.get_status()["consumers"]["spectra"] >= 10, "the consumer has read 10 steps")
    watch.process.kill()
    cluster.kill_nodes(2)
    for index in (0, 1):
        wait_until(lambda: get_status(*cluster.get_connect_arguments(index))["state"] == "paused", "the node is paused")
    for command in [processes.start_nudge("prune", *location, "--keep-last", 1),
                    processes.start_nudge("remove-consumer", *location, "spectra")]:
        command.wait_for_exit(1)
    cluster.restart_node(2)
    cluster.run.wait_for_more_lines(30)
    assert "spectra" in cluster.get_status()["consumers"]
    run_nudge("export", *location, "--step", 5, "--output", tmp_path / "step")


def test_stop_ends_a_paused_run_and_archives_its_last_step(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(3, "--archive", archive)
    cluster.run.wait_for_lines(10)
    wait_until((archive / "run.identity").exists, "the archive is claimed")
    cluster.kill_nodes(2)
    cluster.wait_for_status(state="paused")
    step_count = len(cluster.stop_run())
    assert list_verified_steps("--archive", archive)[-1] >= step_count


@pytest.mark.parametrize("node_state", ["member", "restarted", "empty"])
def test_stop_through_a_minority_has_an_unknown_outcome(start_cluster, tmp_path, node_state):
    cluster = start_cluster(3)
    location = cluster.get_connect_arguments(2)
    cluster.run.wait_for_lines(10)
    for index in (0, 1):
        cluster.signal_node(index, signal.SIGSTOP)
    if node_state == "empty":
        argv = cluster.nodes[2]["argv"]
        argv[argv.index("--data-dir") + 1] = tmp_path / "empty"
    if node_state != "member":
        cluster.kill_nodes(2)
        cluster.restart_node(2).wait_for_stderr("paused")

    def is_isolated():
        status = get_status(*location)
        return status["state"] == "paused" and not status["coordinator"]

    wait_until(is_isolated, "the node is paused without a coordinator")
    assert "may be running" in run_nudge("stop", *location, expected_code=EXIT_RESUMABLE).stderr


def test_stop_through_directories_is_unknown_if_only_a_former_member_answers(start_cluster, processes):
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(10)
    cluster.kill_nodes(2)
    added_node = processes.start_nudge("node", SMALL_WORKLOAD, "--listen", processes.reserve_address(), "--join",
                                       cluster.nodes[0]["address"], "--data-dir", cluster.directory / "added",
                                       "--secret-file", cluster.directory / "secret")
    cluster.run.wait_for_more_lines(50)
    added_node.process.send_signal(signal.SIGSTOP)
    for index in (0, 1):
        cluster.signal_node(index, signal.SIGSTOP)
    cluster.restart_node(2).wait_for_stderr("paused")
    assert "may be running" in run_nudge("stop", "--data-dir", cluster.directory, expected_code=EXIT_RESUMABLE).stderr


def test_stop_through_all_directories_ends_the_last_node(start_cluster):
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(10)
    cluster.kill_nodes(0, 1)
    cluster.wait_for_status(state="paused")
    cluster.stop_run()


def test_remote_watch_ends_with_the_stop_of_a_paused_run(start_cluster, processes):
    cluster = start_cluster(3)
    watch = processes.start_nudge("watch", *cluster.get_connect_arguments(), "--timeout", 10)
    watch.wait_for_lines(1)
    cluster.kill_nodes(2)
    cluster.wait_for_status(state="paused")
    cluster.stop_run()
    wait_until(lambda: watch.process.poll() is not None, "the watch has exited")
    if "cannot reach the cluster" in watch.read_stderr():
        raise ConnectionError(watch.read_stderr())
    watch.wait_for_exit()


def test_position_is_recorded_after_the_serving_node_dies(start_cluster):
    cluster = start_cluster(4, "--consumer", "spectra")
    cluster.run.wait_for_lines(200)
    argv = [NUDGE, "watch", *cluster.get_connect_arguments(3), "--consumer", "spectra", "--acknowledge"]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as watch:
        def acknowledge_step_and_check_position():
            print(file=watch.stdin, flush=True)
            # Beyond its first reply, the client would poll, and switch the node for that reason.
            assert int(watch.stdout.readline().split()[1]) < 200
            time.sleep(0.2)
            return cluster.get_status()["consumers"]["spectra"] > 0

        try:
            watch.stdout.readline()
            cluster.kill_nodes(3)
            wait_until(acknowledge_step_and_check_position, "a position is recorded")
        finally:
            watch.kill()


def test_consumers_are_archived_despite_two_read_only_mounts(processes, tmp_path):
    require_namespaces()
    archive = tmp_path / "archive"
    archive.mkdir()
    secret_path = tmp_path / "secret"
    secret_path.touch(0o600)
    secret_path.write_text(secrets.token_hex(32))
    addresses = [processes.reserve_address() for _ in range(3)]
    read_only_prefix = ["unshare", "-rm", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', archive]

    def start_job(name, read_only_count, *options):
        return [processes.start_process(
            *(read_only_prefix if index < read_only_count else []), NUDGE, "node", SMALL_WORKLOAD, "--nodes", 3,
            "--scale", 3, "--name", f"n{index}", "--listen", address, "--join", ",".join(addresses), "--secret-file",
            secret_path, "--data-dir", tmp_path / name / f"n{index}", "--archive", archive, *options)
            for index, address in enumerate(addresses)]

    for node in start_job("first", 0, "--steps", 5, "--consumer", "removed"):
        node.wait_for_exit()
    nodes = start_job("second", 2, "--steps", ENDLESS_STEP_COUNT, "--consumer", "added")
    nodes[0].wait_for_stderr("n0: running")
    location = ["--connect", addresses[0], "--secret-file", secret_path]
    run_nudge("remove-consumer", *location, "removed")
    run_nudge("stop", *location)
    for node in nodes:
        node.wait_for_exit(EXIT_RESUMABLE)
    assert [path.name for path in archive.glob("*.position")] == ["consumer-added.position"]


def test_running_watch_does_not_recreate_a_removed_consumer(start_cluster, processes):
    cluster = start_cluster(3, "--consumer", "removed", "--consumer", "kept")
    cluster.run.wait_for_lines(1)
    for name in ("removed", "kept"):
        processes.start_nudge("watch", *cluster.get_connect_arguments(), "--consumer", name).wait_for_lines(1)
    run_nudge("remove-consumer", *cluster.get_connect_arguments(), "removed")
    for _ in range(3):
        position = cluster.get_status()["consumers"]["kept"]
        wait_until(lambda: cluster.get_status()["consumers"]["kept"] > position, "the next position is recorded")
    assert list(cluster.get_status()["consumers"]) == ["kept"]


def test_consumer_takes_no_position_from_a_node_without_coordinator(start_cluster):
    cluster = start_cluster(4, "--consumer", "spectra")
    location = cluster.get_connect_arguments(3)
    cluster.run.wait_for_lines(10)
    wait_until(lambda: get_status(*location)["committed_step"] >= 10, "n03 knows step 10")
    cluster.kill_nodes(0, 1, 2)
    wait_until(lambda: not get_status(*location)["coordinator"], "n03 has no coordinator")
    watch = cluster.processes.start_nudge("watch", *location, "--consumer", "spectra", "--timeout", 1)
    wait_until(lambda: watch.read_lines() or watch.process.poll() is not None, "watch prints a step or exits")
    assert watch.read_lines() == []
    assert "may be stale" in watch.read_stderr()


def test_drain_accepts_another_spelling_of_an_ipv6_address(start_cluster: Callable[..., LocalCluster],
                                                           processes: ProcessGroup, tmp_path: Path) -> None:
    try:
        socket.socket(socket.AF_INET6).close()
    except OSError:
        pytest.skip("the kernel has no IPv6")
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(3)
    port = processes.reserve_address().rpartition(":")[2]
    node = processes.start_nudge("node", SMALL_WORKLOAD, "--listen", f"[::ffff:127.0.0.1]:{port}", "--join",
                                 cluster.nodes[0]["address"], "--data-dir", tmp_path / "added", "--secret-file",
                                 cluster.directory / "secret")
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 4, "the node has joined")
    run_nudge("drain", *cluster.get_connect_arguments(), f"[0:0:0:0:0:FFFF:7F00:1]:{port}")
    node.wait_for_exit()


def test_drain_tells_nodes_with_one_name_apart(start_cluster):
    cluster = start_cluster(5)
    cluster.run.wait_for_lines(1)
    cluster.kill_nodes(4)
    argv = cluster.nodes[4]["argv"]
    argv[argv.index("--name") + 1] = "n03"
    namesake = cluster.restart_node(4)
    namesake.wait_for_stderr("n03: running")
    location = cluster.get_connect_arguments(0)
    assert "2 nodes are named n03" in run_nudge("drain", *location, "n03", expected_code=1).stderr
    run_nudge("drain", *location, cluster.nodes[4]["address"])
    namesake.wait_for_exit()
    nodes = cluster.get_status()["nodes"]
    assert sorted(node["address"] for node in nodes if not node["is_draining"]) == sorted(
        node["address"] for node in cluster.nodes[:4])


def test_node_with_consumer_option_joins_a_root_that_has_adopted_the_settings(start_cluster):
    cluster = start_cluster(3, "--consumer", "spectra")
    cluster.run.wait_for_lines(10)
    cluster.kill_nodes(0, 1)
    # Without --scale, n00 takes its options from n02.
    argv = cluster.nodes[0]["argv"]
    del argv[argv.index("--scale"):argv.index("--scale") + 2]
    cluster.restart_node(0).wait_for_stderr("paused")
    cluster.restart_node(1).wait_for_stderr("n01: running")
    assert list(cluster.get_status()["consumers"]) == ["spectra"]


def test_live_node_without_coordinator_gives_no_stale_listing(start_cluster):
    cluster = start_cluster(5)
    cluster.run.wait_for_lines(10)
    cluster.kill_nodes(4)
    cluster.wait_for_status(state="running", node_count=4)
    cluster.run.wait_for_more_lines()
    step_count = len(cluster.run.read_lines())
    cluster.kill_nodes(0, 1, 2, 3)
    cluster.restart_node(4).wait_for_stderr("paused")
    for command in ("list-steps", "series"):
        assert "may be stale" in run_nudge(command, "--data-dir", cluster.nodes[4]["data_dir"], expected_code=1).stderr
    assert f"{step_count} nodes" in run_nudge("list-steps", "--data-dir", cluster.directory).stdout.splitlines()


def test_consumer_that_starts_during_a_resume_is_registered(start_cluster, data_directory, tmp_path):
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(5)
    first_step = len(cluster.stop_run()) + 1
    # The lock without an address is the state of a `run` that is loading its application.
    loading_directory = tmp_path / "loading"
    loading_directory.mkdir()
    with (loading_directory / "endpoints.json").open("w") as endpoint_file:
        fcntl.lockf(endpoint_file, fcntl.LOCK_EX)
        argv = [NUDGE, "watch", "--data-dir", data_directory, "--data-dir", loading_directory, "--from",
                str(first_step), "--consumer", "spectra", "--acknowledge"]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              text=True) as watch:
            try:
                assert "no node is running" in watch.stderr.readline()
                cluster = start_cluster(3)
                assert watch.stdout.readline().startswith(f"step {first_step} ")
                assert cluster.get_status()["consumers"] == {"spectra": first_step - 1}
            finally:
                watch.kill()


STOP_AT_WORKLOAD_SOURCE = """
#include <signal.h>
#include <string.h>
void* fopen(const char* path, const char* mode);
void* fopen64(const char* path, const char* mode) {
  if (strstr(path, ".toml")) raise(SIGSTOP);
  return fopen(path, mode);
}
"""


@pytest.mark.parametrize("command", ["run", "node"])
def test_status_shows_a_resume_that_loads_its_workload(processes: ProcessGroup, data_directory: Path, tmp_path: Path,
                                                       monkeypatch: pytest.MonkeyPatch, command: str) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 3, "--data-dir", data_directory)
    address = processes.reserve_address()
    options = ["--data-dir", data_directory] if command == "run" else [
        "--data-dir", data_directory / "n00", "--listen", address, "--join", address, "--secret-file",
        data_directory / "secret"]
    with monkeypatch.context() as patch:
        preload_library(STOP_AT_WORKLOAD_SOURCE, tmp_path, patch)
        resume = processes.start_nudge(command, SMALL_WORKLOAD, "--steps", 6, *options)
    resume.wait_for_output(lambda: ") T " in Path(f"/proc/{resume.process.pid}/stat").read_text(),
                           "the resume opens its workload")
    status = get_status("--data-dir", data_directory)
    assert (status["state"], status["reason"], status["committed_step"]) == ("paused", "the nodes are starting", 3)
    resume.process.kill()
    resume.process.wait()
    assert get_status("--data-dir", data_directory)["state"] == "finished"


def test_consumer_is_archived_although_the_registering_node_dies(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(4, "--archive", archive)
    cluster.run.wait_for_lines(5)
    wait_until((archive / "run.identity").exists, "the archive is claimed")
    # Its stdin is empty, so it ends without having acknowledged a step.
    cluster.processes.start_nudge("watch", *cluster.get_connect_arguments(3), "--consumer", "spectra",
                                  "--acknowledge").wait_for_exit(1)
    cluster.kill_nodes(3)
    wait_until((archive / "consumer-spectra.position").exists, "the archive has the consumer")


def test_dry_run_of_prune_writes_no_file(tmp_path: Path) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", tmp_path / "data", "--steps", 8, "--keep-last", 1,
              "--keep-every", 2)
    expected_times = {path: path.stat().st_mtime_ns for path in tmp_path.rglob("*")}
    result = run_nudge("prune", "--data-dir", tmp_path / "data", "--keep-every", 4, "--dry-run")
    assert "would delete" in result.stdout
    assert {path: path.stat().st_mtime_ns for path in tmp_path.rglob("*")} == expected_times


def test_wire_version_mismatch_does_not_name_the_secret(tmp_path: Path) -> None:
    secret_file = tmp_path / "secret"
    secret_file.touch(0o600)
    secret_file.write_text(secrets.token_hex())
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as executor:
        server.settimeout(120)
        status = executor.submit(run_nudge, "status", "--connect", f"127.0.0.1:{server.getsockname()[1]}",
                                 "--secret-file", secret_file, expected_code=1)
        with server.accept()[0] as connection:
            connection.sendall(struct.pack("<8sQQ24x", b"NUDGETCP", 999, 1))
            stderr = status.result().stderr
    assert "wire version 999" in stderr and "--secret-file" not in stderr

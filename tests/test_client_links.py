"""Clients and nodes on slow links, across restarts, and beside processes that have another secret."""

import json
import os
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

import nudge
from cluster_harness import (BINARY_DIRECTORY, ENDLESS_STEP_COUNT, EXIT_RESUMABLE, NUDGE, SMALL_WORKLOAD, TIMEOUT_S,
                             BackgroundProcess, LocalCluster, ProcessGroup, compute_reference, export_reference,
                             export_step, get_status, read_peak_memory_bytes, run_nudge, run_program, wait_until)
from network_namespaces import IsolatedNetwork

StartCluster = Callable[..., LocalCluster]

SILENT_NAME_SERVER_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char* host, const char* service, const void* hints, void* result) {
  while (host && strcmp(host, "silent.invalid") == 0) pause();
  int (*original)(const char*, const char*, const void*, void*) = dlsym(RTLD_NEXT, "getaddrinfo");
  return original(host, service, hints, result);
}
"""


def write_payload_workload(directory: Path, patch_count: int, size_kib: int) -> Path:
    path = directory / "payload.toml"
    path.write_text(f"[mesh]\npatches_per_node = {patch_count}\npatch_cells = 4\nfields = 1\n[cost]\nmin_ms = 5\n"
                    f"max_ms = 5\n[payload]\npatch_fraction = 1\nsize_kib = {size_kib}\n")
    return path


def write_secret(path: Path) -> Path:
    path.touch(0o600)
    path.write_text(os.urandom(16).hex())
    return path


def start_nodes(processes: ProcessGroup, directory: Path, addresses: list[str], *options: object,
                prefix: tuple[str, ...] = (), workload: Path = SMALL_WORKLOAD) -> list[BackgroundProcess]:
    secret_file = write_secret(directory / "secret")
    return [processes.start_process(*prefix, NUDGE, "node", workload, "--listen", address, "--join",
                                    ",".join(addresses), "--data-dir", directory / f"n{index}", "--secret-file",
                                    secret_file, "--nodes", len(addresses), *options)
            for index, address in enumerate(addresses)]


def wait_for_step(directory: Path, step: int) -> None:
    def has_step() -> bool:
        result = subprocess.run([NUDGE, "status", "--data-dir", directory], capture_output=True)
        return result.returncode == 0 and get_status("--data-dir", directory)["committed_step"] >= step

    wait_until(has_step, f"step {step} is committed")


def start_foreign_listener(processes: ProcessGroup, directory: Path, address: str) -> None:
    """A node with another secret, which waits for its own cluster."""
    node = processes.start_nudge("node", SMALL_WORKLOAD, "--listen", address, "--join", address, "--nodes", 3,
                                 "--scale", 3, "--data-dir", directory / "foreign", "--secret-file",
                                 write_secret(directory / "foreign-secret"))
    node.wait_for_stderr("paused")


class SlowLink:
    """Three nodes on one host, whose link to the clients has a limited rate."""

    def __init__(self, processes: ProcessGroup, directory: Path) -> None:
        self.processes = processes
        self.directory = directory
        self.network = IsolatedNetwork(1)
        self.addresses = [f"{self.network.get_ip_address(0)}:{7000 + index}" for index in range(3)]

    def start_nodes(self, workload: Path, *options: object) -> list[BackgroundProcess]:
        return start_nodes(self.processes, self.directory, self.addresses, *options, workload=workload,
                           prefix=tuple(self.network.hosts[0].get_command_prefix()))

    def start_client(self, *arguments: object) -> BackgroundProcess:
        return self.processes.start_process(*self.network.bridge.get_command_prefix(), NUDGE, *arguments, "--connect",
                                            self.addresses[0], "--secret-file", self.directory / "secret")

    def limit_rate(self, rate: str) -> None:
        subprocess.run([*self.network.hosts[0].get_command_prefix(), "/sbin/tc", "qdisc", "add", "dev", "eth0", "root",
                        "tbf", "rate", rate, "burst", "4k", "limit", "8m"], check=True)

    def wait_for_step(self, step: int) -> None:
        def has_step() -> bool:
            status = self.start_client("status", "--json")
            return (status.process.wait(TIMEOUT_S) == 0
                    and json.loads(status.stdout_path.read_text())["committed_step"] >= step)

        wait_until(has_step, f"step {step} is committed")


@pytest.fixture
def slow_link(processes: ProcessGroup, tmp_path: Path) -> Iterator[SlowLink]:
    link = SlowLink(processes, tmp_path)
    yield link
    link.network.close()


def test_export_over_slow_link(slow_link: SlowLink, tmp_path: Path) -> None:
    workload = write_payload_workload(tmp_path, 25, 100)
    for node in slow_link.start_nodes(workload, "--scale", 1, "--steps", 1):
        node.wait_for_exit()
    slow_link.start_nodes(workload, "--steps", ENDLESS_STEP_COUNT, "--commit-interval", ENDLESS_STEP_COUNT)
    slow_link.wait_for_step(1)
    slow_link.limit_rate("1mbit")
    slow_link.start_client("export", "--step", 1, "--output", tmp_path / "step.raw").wait_for_exit()
    assert (tmp_path / "step.raw").read_bytes() == export_reference(workload, 1, 1, tmp_path / "expected.raw")


def test_nodes_wait_for_consumer_that_waits_for_a_record(slow_link: SlowLink, processes: ProcessGroup,
                                                         tmp_path: Path) -> None:
    # The record takes twice the timeout of a silent session.
    workload = write_payload_workload(tmp_path, 1, 2500)
    for node in slow_link.start_nodes(workload, "--scale", 1, "--steps", 1):
        node.wait_for_exit()
    slow_link.start_nodes(workload, "--steps", ENDLESS_STEP_COUNT, "--commit-interval", ENDLESS_STEP_COUNT)
    slow_link.wait_for_step(1)
    slow_link.limit_rate("1mbit")
    source = f"""
import subprocess
import nudge
client = nudge.Client(addresses={slow_link.addresses}, secret_file="{tmp_path}/secret", program="{NUDGE}")
for committed in client.watch_steps():
    subprocess.check_call(["{NUDGE}", "stop", "--connect", "{slow_link.addresses[0]}",
                           "--secret-file", "{tmp_path}/secret"])
    print(len(list(client.read_patches(committed.step))))
"""
    consumer = processes.start_process(*slow_link.network.bridge.get_command_prefix(), "env",
                                       f"PYTHONPATH={Path(nudge.__file__).parents[1]}", sys.executable, "-c", source)
    assert consumer.wait_for_exit() == ["1"]


def test_watch_over_slow_link(slow_link: SlowLink) -> None:
    slow_link.start_nodes(SMALL_WORKLOAD, "--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 1)
    slow_link.wait_for_step(300)
    slow_link.limit_rate("100kbit")
    watch = slow_link.start_client("watch", "--timeout", 20)
    watch.wait_for_lines(300)
    assert watch.read_lines()[:300] == compute_reference(SMALL_WORKLOAD, 3, 300)


def test_blocked_export_continues_after_rolling_restart(processes: ProcessGroup, data_directory: Path,
                                                        tmp_path: Path) -> None:
    # Larger than the reader's window.
    workload = write_payload_workload(tmp_path, 49, 1024)
    run_nudge("run", workload, "--nodes", 3, "--scale", 1, "--steps", 1, "--data-dir", data_directory)
    cluster = LocalCluster(processes, data_directory, workload, 3, "--steps", ENDLESS_STEP_COUNT, "--commit-interval",
                           ENDLESS_STEP_COUNT)
    cluster.wait_for_status(state="running")
    argv = [NUDGE, "export", *cluster.get_connect_arguments(0), "--step", 1, "--output", "/dev/stdout"]
    with subprocess.Popen([str(argument) for argument in argv], stdout=subprocess.PIPE, bufsize=0) as export:
        assert export.stdout
        first_byte = export.stdout.read(1)
        for index in range(3):
            cluster.kill_nodes(index)
            cluster.restart_node(index).wait_for_stderr("running")
        output = first_byte + export.communicate(timeout=TIMEOUT_S)[0]
    assert export.returncode == 0
    assert output == export_reference(workload, 1, 1, tmp_path / "expected.raw")


def test_blocked_exports_take_bounded_node_memory_and_finish(processes: ProcessGroup, data_directory: Path,
                                                             tmp_path: Path) -> None:
    workload = write_payload_workload(tmp_path, 49, 1024)
    expected = export_reference(workload, 1, 1, tmp_path / "expected.raw")
    run_nudge("run", workload, "--nodes", 3, "--scale", 1, "--steps", 1, "--data-dir", data_directory)
    cluster = LocalCluster(processes, data_directory, workload, 3, "--steps", ENDLESS_STEP_COUNT, "--commit-interval",
                           ENDLESS_STEP_COUNT)
    cluster.wait_for_status(state="running")
    # One node serves all records, and computes nothing.
    cluster.kill_nodes(1, 2)
    cluster.wait_for_status(state="paused")
    initial_peak_bytes = read_peak_memory_bytes(cluster.nodes[0]["pid"])
    argv = [NUDGE, "export", *cluster.get_connect_arguments(0), "--step", 1, "--output", "/dev/stdout"]
    with ExitStack() as stack:
        exports = [stack.enter_context(subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, bufsize=0))
                   for _ in range(24)]
        # Each export gets its first records while the others are blocked.
        first_bytes = [export.stdout.read(1) for export in exports if export.stdout]
        for export, first_byte in zip(exports, first_bytes, strict=True):
            is_equal = first_byte + export.communicate(timeout=TIMEOUT_S)[0] == expected
            assert export.returncode == 0 and is_equal
    assert read_peak_memory_bytes(cluster.nodes[0]["pid"]) - initial_peak_bytes < 64 << 20


def test_all_nodes_wait_for_consumer_with_backlog(processes: ProcessGroup, tmp_path: Path) -> None:
    addresses = [processes.reserve_address() for _ in range(6)]
    nodes = start_nodes(processes, tmp_path, addresses, "--scale", 3, "--steps", ENDLESS_STEP_COUNT)
    wait_for_step(tmp_path / "n0", 15)
    client = nudge.Client(addresses=addresses[:1], secret_file=tmp_path / "secret", program=NUDGE)
    for committed in client.watch_steps(consumer="analysis"):
        if committed.step == 2:
            run_nudge("stop", "--connect", addresses[1], "--secret-file", tmp_path / "secret")
        if committed.step <= 15:
            assert list(client.read_patches(committed.step))
            assert [node.process.poll() for node in nodes] == [None] * 6
            # The 15 steps came in one reply, and take longer than the timeout of a silent session.
            time.sleep(1)
    for node in nodes:
        node.wait_for_exit(EXIT_RESUMABLE)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_nodes_wait_for_reader_after_its_node_fails(processes: ProcessGroup, tmp_path: Path,
                                                    signal_number: int) -> None:
    addresses = [processes.reserve_address() for _ in range(6)]
    nodes = start_nodes(processes, tmp_path, addresses, "--scale", 3, "--steps", ENDLESS_STEP_COUNT)
    wait_for_step(tmp_path / "n0", 16)
    client = nudge.Client(addresses=addresses[:1], secret_file=tmp_path / "secret", program=NUDGE)
    for committed in client.watch_steps():
        if committed.step == 2:
            run_nudge("stop", "--connect", addresses[1], "--secret-file", tmp_path / "secret")
        if committed.step == 4:
            nodes[0].process.send_signal(signal_number)
        if committed.step <= 16:
            assert [node.process.poll() for node in nodes[1:]] == [None] * 5
            # The steps after the failure take longer than the timeout of a silent session.
            time.sleep(1)
        if committed.step == 16:
            nodes[0].process.kill()
            assert list(client.read_patches(committed.step))
    for node in nodes[1:]:
        node.wait_for_exit(EXIT_RESUMABLE)


def test_watch_continues_after_suspension_beyond_its_timeout(start_cluster: StartCluster, processes: ProcessGroup,
                                                             data_directory: Path) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 1, "--data-dir", data_directory)
    # Without commits, each `watch` nearly always has a pending poll.
    cluster = start_cluster(3, "--commit-interval", ENDLESS_STEP_COUNT)
    cluster.wait_for_status(state="running")
    watches = [processes.start_nudge("watch", *cluster.get_connect_arguments(), "--timeout", 3) for _ in range(8)]
    for watch in watches:
        watch.wait_for_lines(1)
    for watch in watches:
        watch.process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    for watch in watches:
        watch.process.send_signal(signal.SIGCONT)
    lines = cluster.stop_run()
    for watch in watches:
        assert watch.wait_for_exit() == lines


@pytest.mark.parametrize("uses_directory", [False, True])
def test_nodes_wait_for_python_consumer_within_one_step(processes: ProcessGroup, tmp_path: Path,
                                                        uses_directory: bool) -> None:
    addresses = [processes.reserve_address() for _ in range(3)]
    nodes = start_nodes(processes, tmp_path, addresses, "--scale", 3, "--steps", ENDLESS_STEP_COUNT)
    wait_for_step(tmp_path / "n0", 2)
    client = (nudge.Client(tmp_path / "n0", program=NUDGE) if uses_directory
              else nudge.Client(addresses=addresses, secret_file=tmp_path / "secret", program=NUDGE))
    for committed in client.watch_steps():
        if committed.step > 1:
            continue
        run_nudge("stop", "--connect", addresses[1], "--secret-file", tmp_path / "secret")
        patches = client.read_patches(1)
        # Longer than the timeout of a silent session.
        for _ in range(16):
            next(patches)
            time.sleep(1)
        patches.close()
        assert [node.process.poll() for node in nodes] == [None] * 3
    for node in nodes:
        node.wait_for_exit(EXIT_RESUMABLE)


def test_watch_skips_foreign_listener(start_cluster: StartCluster, processes: ProcessGroup, tmp_path: Path) -> None:
    cluster = start_cluster(3, "--keep-last", 1)
    cluster.run.wait_for_lines(1)
    foreign_address = processes.reserve_address()
    start_foreign_listener(processes, tmp_path, foreign_address)
    addresses = [foreign_address, cluster.nodes[0]["address"]]
    watch = processes.start_nudge("watch", "--connect", ",".join(addresses), "--secret-file",
                                  cluster.directory / "secret")
    watch.wait_for_lines(5)
    # While the run is paused, `watch` tries every address in turn.
    cluster.kill_nodes(0)
    cluster.wait_for_status(state="paused")
    cluster.restart_node(0)
    line_count = cluster.wait_for_status(state="running")["committed_step"] + 5
    watch.wait_for_lines(line_count)
    assert watch.read_lines()[:line_count] == compute_reference(SMALL_WORKLOAD, 3, line_count)


def test_evicted_node_rejoins_despite_foreign_seed(processes: ProcessGroup, tmp_path: Path) -> None:
    addresses = [processes.reserve_address() for _ in range(5)]
    nodes = start_nodes(processes, tmp_path, addresses, "--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 1)

    def wait_for_members(count: int) -> None:
        def has_members() -> bool:
            assert nodes[4].process.poll() is None, nodes[4].read_stderr()
            status = get_status("--connect", addresses[1], "--secret-file", tmp_path / "secret")
            return status["state"] == "running" and len(status["nodes"]) == count and status["min_copies"] == 3

        wait_until(has_members, f"the cluster has {count} members")

    wait_for_step(tmp_path / "n1", 5)
    wait_for_members(5)
    nodes[0].process.kill()
    nodes[0].process.wait()
    wait_for_members(4)
    start_foreign_listener(processes, tmp_path, addresses[0])
    nodes[4].process.send_signal(signal.SIGSTOP)
    wait_for_members(3)
    nodes[4].process.send_signal(signal.SIGCONT)
    wait_for_members(4)


def test_python_client_outlives_its_only_address(start_cluster: StartCluster) -> None:
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(2)
    client = nudge.Client(addresses=[cluster.nodes[0]["address"]], secret_file=cluster.directory / "secret",
                          program=NUDGE)
    patch_ids = [patch.id for patch in client.read_patches(1)]
    cluster.kill_nodes(0)
    assert [patch.id for patch in client.read_patches(1)] == patch_ids


def test_pending_name_lookup_delays_no_other_address(start_cluster: StartCluster, tmp_path: Path,
                                                     monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(1)
    library = tmp_path / "silent_name_server.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SILENT_NAME_SERVER_SOURCE, text=True,
                   check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    address = cluster.nodes[0]["address"]
    for live_address in (address, address.replace("127.0.0.1", "localhost")):
        status = get_status("--connect", f"silent.invalid:7000,{live_address}", "--secret-file",
                            cluster.directory / "secret")
        assert status["committed_step"] >= 1


def test_reading_client_learns_added_members(processes: ProcessGroup, tmp_path: Path) -> None:
    addresses = [processes.reserve_address() for _ in range(3)]
    nodes = start_nodes(processes, tmp_path, addresses, "--scale", 3, "--steps", ENDLESS_STEP_COUNT)
    wait_for_step(tmp_path / "n0", 1)
    with subprocess.Popen([BINARY_DIRECTORY / "repeated_reader", addresses[0], tmp_path / "secret"], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        def read_patch_count() -> int:
            assert reader.stdin and reader.stdout
            print(1, file=reader.stdin, flush=True)
            return int(reader.stdout.readline())

        patch_count = read_patch_count()
        added_address = processes.reserve_address()
        processes.start_nudge("node", SMALL_WORKLOAD, "--listen", added_address, "--join", ",".join(addresses),
                              "--data-dir", tmp_path / "added", "--secret-file", tmp_path / "secret")
        # With 3 members, each has every record.
        wait_until(lambda: len(get_status("--data-dir", tmp_path / "n0")["nodes"]) == 4, "the node has joined")
        run_nudge("drain", "--data-dir", tmp_path / "n0", addresses[2])
        assert read_patch_count() == patch_count
        for node in nodes:
            node.process.kill()
            node.process.wait()
        assert read_patch_count() == patch_count


def test_watch_reads_all_steps_after_its_callback_stops_the_run(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(5)
    result = run_program("stopping_watcher", cluster.nodes[0]["address"], cluster.directory / "secret")
    assert result.stdout.splitlines() == cluster.run.wait_for_exit(EXIT_RESUMABLE)


def test_nodes_wait_for_a_watcher_that_is_slow_within_one_read_window(processes: ProcessGroup, data_directory: Path,
                                                                      tmp_path: Path) -> None:
    workload = tmp_path / "workload.toml"
    workload.write_text("[mesh]\npatches_per_node = 96\npatch_cells = 4\nfields = 1\n")
    cluster = LocalCluster(processes, data_directory, workload, 3, "--scale", 1, "--steps", ENDLESS_STEP_COUNT,
                           "--archive", tmp_path / "archive")
    cluster.run.wait_for_lines(2)
    result = run_program("slow_watcher", cluster.nodes[0]["address"], cluster.directory / "secret")
    assert result.stdout.splitlines() == cluster.run.wait_for_exit(EXIT_RESUMABLE)


def test_request_from_the_patch_callback_is_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    result = run_program("slow_watcher", cluster.nodes[0]["address"], cluster.directory / "secret", "--nested",
                         expected_code=1)
    assert "from the callback of read_step" in result.stderr


def test_queries_do_not_wait_for_a_silent_former_member(start_cluster: StartCluster) -> None:
    cluster = start_cluster(4)
    cluster.wait_for_status(state="running", node_count=4)
    cluster.run.wait_for_lines(1)
    argv = [BINARY_DIRECTORY / "repeated_reader", cluster.nodes[0]["address"], cluster.directory / "secret"]
    with subprocess.Popen(argv, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        def measure_read_time() -> float:
            assert reader.stdin and reader.stdout
            start_time = time.monotonic()
            print(1, file=reader.stdin, flush=True)
            assert int(reader.stdout.readline()) > 0
            return time.monotonic() - start_time

        measure_read_time()
        cluster.signal_node(3, signal.SIGSTOP)
        cluster.wait_for_status(state="running", node_count=3)
        wait_until(lambda: measure_read_time() < 1, "a read takes less than kQueryTimeout")

    def measure_command_time() -> float:
        start_time = time.monotonic()
        get_status(*cluster.get_connect_arguments())
        return time.monotonic() - start_time

    wait_until(lambda: measure_command_time() < 1, "a command takes less than kFlushTimeout")


def test_library_reads_from_more_nodes_than_its_hard_descriptor_limit(start_cluster: StartCluster) -> None:
    node_count = 32
    cluster = start_cluster(node_count)
    cluster.run.wait_for_lines(1)
    argv = ["prlimit", f"--nofile={node_count // 2}", BINARY_DIRECTORY / "repeated_reader", cluster.nodes[0]["address"],
            cluster.directory / "secret"]
    result = subprocess.run(argv, input="1\n", text=True, capture_output=True, timeout=TIMEOUT_S, check=False)
    assert result.returncode == 0 and int(result.stdout) > 0, result.stderr


def test_commands_reach_more_nodes_than_their_hard_descriptor_limit(start_cluster: StartCluster,
                                                                    tmp_path: Path) -> None:
    node_count = 24
    cluster = start_cluster(node_count)
    cluster.run.wait_for_lines(1)
    location = cluster.get_connect_arguments(0)
    run_limited = partial(run_program, "/usr/bin/env", "prlimit", "--nofile=20", NUDGE)
    run_limited("export", *location, "--step", 1, "--output", tmp_path / "step.raw")
    assert (tmp_path / "step.raw").read_bytes() == export_step(1, tmp_path / "expected.raw", *location)
    assert "is missing" not in run_limited("trace", *location, "--output", tmp_path / "trace.json").stderr


def test_library_raises_its_descriptor_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(1)
    argv = ["prlimit", "--nofile=64:", BINARY_DIRECTORY / "repeated_reader", cluster.nodes[0]["address"],
            cluster.directory / "secret"]
    with subprocess.Popen(argv, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        assert reader.stdin and reader.stdout
        print(1, file=reader.stdin, flush=True)
        assert int(reader.stdout.readline()) > 0
        soft_limit, hard_limit = resource.prlimit(reader.pid, resource.RLIMIT_NOFILE)
        assert soft_limit == hard_limit

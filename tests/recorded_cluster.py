"""Clusters with clients that record what they send and receive."""

import dataclasses
import hashlib
import json
import random
import re
import secrets
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from client_history import DiskAudit, ExportCall, History, StatusCall, WatchStream
from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, NUDGE, TIMEOUT_S, BackgroundProcess, LocalCluster,
                             ProcessGroup, export_reference, run_nudge, wait_until)
from network_namespaces import IsolatedNetwork

NODE_PORT = 7000


class ReferenceRun:
    def __init__(self, workload: Path, scale: int, step_count: int, directory: Path) -> None:
        self.workload, self.scale, self.directory = workload, scale, directory
        report_path = directory / "reference.json"
        self.lines = run_nudge("reference", workload, "--scale", scale, "--steps", step_count, "--cost-scale", 0,
                               "--report", report_path).stdout.splitlines()
        self.task_count: int = json.loads(report_path.read_text())["tasks_applied"]

    def hash_export(self, step: int) -> str:
        content = export_reference(self.workload, self.scale, step, self.directory / "reference.raw")
        return hashlib.sha256(content).hexdigest()


class RecordedCluster:
    """`nudge node` processes on separate test hosts. `close` writes the history to history.json."""

    def __init__(self, processes: ProcessGroup, workload: Path, node_count: int, *options: object,
                 scale: int | None = None, commit_interval: int = 1, seed_count: int | None = None) -> None:
        self.processes = processes
        self.workload = workload
        self.scale = scale or node_count
        self.options = ["--scale", self.scale, "--steps", ENDLESS_STEP_COUNT * commit_interval, "--commit-interval",
                        commit_interval, *options]
        self.directory = processes.output_directory
        self.indexes = list(range(node_count))
        self.seed_indexes = self.indexes[:seed_count]
        self.history = History(commit_interval)
        self.secret_file = self.directory / "secret"
        self.secret_file.touch(0o600)
        self.secret_file.write_text(secrets.token_hex(32))
        self.network = IsolatedNetwork(node_count)
        self.nodes: dict[int, BackgroundProcess] = {}
        self.watchers: list[subprocess.Popen[str]] = []
        self.threads: list[threading.Thread] = []
        self.is_stopping = threading.Event()

    def get_addresses(self, indexes: list[int]) -> str:
        return ",".join(f"{self.network.get_ip_address(index)}:{NODE_PORT}" for index in indexes)

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"n{index}"

    def record_fault(self, description: str) -> None:
        self.history.faults.append((time.monotonic(), description))
        print(f"{time.strftime('%T', time.gmtime())} step {self.history.get_acknowledged_step()}: {description}")

    def start_cluster(self) -> None:
        self.start_nodes(self.indexes)

    def start_nodes(self, indexes: list[int]) -> None:
        for index in indexes:
            self.nodes[index] = self.processes.start_process(
                *self.network.hosts[index].get_command_prefix(), NUDGE, "node", self.workload, "--name", f"n{index}",
                "--listen", self.get_addresses([index]), "--join", self.get_addresses(self.seed_indexes), "--data-dir",
                self.get_data_directory(index), "--secret-file", self.secret_file, "--failure-domain", index,
                "--nodes", len(self.seed_indexes), *self.options)

    def signal_nodes(self, indexes: list[int], signal_number: int) -> None:
        for index in indexes:
            self.nodes[index].process.send_signal(signal_number)

    def kill_nodes(self, indexes: list[int]) -> None:
        self.signal_nodes(indexes, signal.SIGKILL)
        for index in indexes:
            self.nodes.pop(index).wait_for_exit(-signal.SIGKILL)

    def wipe_disks(self, indexes: list[int]) -> None:
        for index in indexes:
            shutil.rmtree(self.get_data_directory(index))

    def get_client_prefix(self) -> list[str]:
        return self.network.bridge.get_command_prefix()

    def build_client_argv(self, indexes: list[int], *arguments: object) -> list[str]:
        return [*self.get_client_prefix(), str(NUDGE), *map(str, arguments), "--connect",
                self.get_addresses(indexes), "--secret-file", str(self.secret_file)]

    def run_client(self, indexes: list[int], *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.build_client_argv(indexes, *arguments), capture_output=True, text=True,
                              timeout=TIMEOUT_S)

    def call_status(self, indexes: list[int]) -> dict[str, Any] | None:
        call = StatusCall(time.monotonic(), self.get_addresses(indexes), None)
        result = self.run_client(indexes, "status", "--json")
        call.status = json.loads(result.stdout) if result.returncode == 0 else None
        self.history.status_calls.append(call)
        return call.status

    def call_export(self, step: int, must_succeed: bool) -> None:
        start_time = time.monotonic()
        path = self.directory / f"export-{threading.get_ident()}.raw"
        result = self.run_client(self.indexes, "export", "--step", step, "--output", path)
        sha256 = hashlib.sha256(path.read_bytes()).hexdigest() if result.returncode == 0 else None
        self.history.export_calls.append(ExportCall(start_time, step, must_succeed, sha256, result.stderr))

    def start_watch(self, indexes: list[int], first_step: int, *options: object) -> None:
        argv = self.build_client_argv(indexes, "watch", "--from", first_step, "--timeout", TIMEOUT_S, *options)
        with (self.directory / f"watch-{len(self.watchers)}.err").open("w") as stderr:
            watcher = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=stderr, text=True)
        stream = WatchStream(first_step)
        self.watchers.append(watcher)
        self.history.streams.append(stream)

        def record_lines() -> None:
            for line in watcher.stdout or ():
                stream.lines.append((time.monotonic(), line.rstrip("\n")))

        self.threads.append(threading.Thread(target=record_lines))
        self.threads[-1].start()

    def start_random_calls(self, seed: int) -> None:
        """Asks single nodes for their status, and exports old steps, until the run is stopped."""
        generator = random.Random(seed)

        def make_calls() -> None:
            while not self.is_stopping.wait(0.5):
                self.call_status([generator.choice(self.indexes)])
                steps = self.history.list_commit_steps(1, self.history.get_acknowledged_step())
                self.call_export(generator.choice(steps), must_succeed=False)

        self.threads.append(threading.Thread(target=make_calls))
        self.threads[-1].start()

    def audit_disks(self) -> None:
        acknowledged_step = self.history.get_acknowledged_step()
        result = subprocess.run([NUDGE, "verify", "--data-dir", *map(self.get_data_directory, self.indexes)],
                                capture_output=True, text=True, timeout=TIMEOUT_S)
        counts = {int(step): int(count) for step, count in re.findall(r"step (\d+): (\d+) copies", result.stdout)}
        assert counts, result.stderr
        self.history.disk_audits.append(DiskAudit(acknowledged_step, counts))

    def check_processes(self) -> None:
        for index, node in self.nodes.items():
            assert node.process.poll() is None, f"n{index} exited with {node.process.returncode}: {node.read_stderr()}"
        assert all(watcher.poll() is None for watcher in self.watchers), "a watch client has exited"

    def wait_for_commits(self, step_count: int = 5) -> None:
        target_step = self.history.get_acknowledged_step() + step_count

        def has_reached_target() -> bool:
            self.check_processes()
            return self.history.get_acknowledged_step() >= target_step

        wait_until(has_reached_target, f"step {target_step} is committed")

    def wait_for_status(self, indexes: list[int], **expected: object) -> dict[str, Any]:
        """`node_count` stands for the length of `nodes`."""

        def find_matching_status() -> dict[str, Any] | None:
            self.check_processes()
            status = self.call_status(indexes)
            values = {**status, "node_count": len(status["nodes"])} if status else {}
            return status if expected.items() <= values.items() else None

        return wait_until(find_matching_status, f"nodes {indexes} have the status {expected}")

    def wait_for_full_health(self) -> dict[str, Any]:
        """Waits until every node is a member and every saved step has 3 copies."""
        for index in self.indexes:
            self.wait_for_status([index], state="running", node_count=len(self.indexes))
        self.wait_for_commits(2)
        return self.wait_for_status(self.indexes, state="running", node_count=len(self.indexes), min_copies=3)

    def wait_for_nodes(self) -> None:
        for node in self.nodes.values():
            node.wait_for_exit(EXIT_RESUMABLE)

    def stop_run(self) -> ReferenceRun:
        """Stops at a committed step, completes the history, and returns the reference up to that step."""
        self.is_stopping.set()
        result = self.run_client(self.indexes, "stop")
        assert result.returncode == 0, result.stderr
        self.wait_for_nodes()
        assert [watcher.wait(TIMEOUT_S) for watcher in self.watchers] == [0] * len(self.watchers)
        for thread in self.threads:
            thread.join()
        self.audit_disks()
        self.history.final_step = max(self.history.disk_audits[-1].copy_counts)
        return ReferenceRun(self.workload, self.scale, self.history.final_step, self.directory)

    def close(self) -> None:
        self.is_stopping.set()
        for watcher in self.watchers:
            watcher.kill()
            watcher.wait()
        for thread in self.threads:
            thread.join()
        self.network.close()
        (self.directory / "history.json").write_text(json.dumps(dataclasses.asdict(self.history)))


class RecordedLocalCluster(RecordedCluster):
    """The nodes of `nudge run`, on Unix sockets. It has no partitions, and ends once all original nodes have died."""

    def start_cluster(self) -> None:
        self.local = LocalCluster(self.processes, self.directory / "cluster", self.workload, len(self.indexes),
                                  *self.options)
        self.secret_file = self.local.directory / "secret"

    def get_addresses(self, indexes: list[int]) -> str:
        return ",".join(self.local.nodes[index]["address"] for index in indexes)

    def get_data_directory(self, index: int) -> Path:
        return Path(self.local.nodes[index]["data_dir"])

    def start_nodes(self, indexes: list[int]) -> None:
        self.nodes.update({index: self.local.restart_node(index) for index in indexes})

    def signal_nodes(self, indexes: list[int], signal_number: int) -> None:
        for index in indexes:
            self.local.signal_node(index, signal_number)

    def kill_nodes(self, indexes: list[int]) -> None:
        self.local.kill_nodes(*indexes)
        self.nodes = {index: node for index, node in self.nodes.items() if index not in indexes}

    def get_client_prefix(self) -> list[str]:
        return []

    def wait_for_nodes(self) -> None:
        super().wait_for_nodes()
        lines = self.local.run.wait_for_exit(EXIT_RESUMABLE)
        self.history.streams.append(WatchStream(1, [(time.monotonic(), line) for line in lines]))

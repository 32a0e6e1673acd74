"""Drives the `nudge` program from outside, as a user does."""

import functools
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parent.parent
BINARY_DIRECTORY = Path(os.environ.get("NUDGE_BUILD_DIR", REPOSITORY / "build")).resolve() / "bin"
NUDGE = BINARY_DIRECTORY / os.environ.get("NUDGE_PROGRAM", "nudge")
WORKLOAD_DIRECTORY = REPOSITORY / "workloads"
# Nine patches per node, with refinement and reductions.
SMALL_WORKLOAD = REPOSITORY / "tests" / "small.toml"
TIMEOUT_S = float(os.environ.get("NUDGE_TEST_TIMEOUT_S", 180))
EXIT_RESUMABLE = 75
# More steps than any test waits for.
ENDLESS_STEP_COUNT = 1_000_000

Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value | None], description: str, timeout_s: float = TIMEOUT_S) -> Value:
    """Returns the first truthy result of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s waiting until {description}"
        time.sleep(0.02)
    return value


def run_program(program: str | Path, *arguments: object, expected_code: int = 0,
                timeout_s: float = TIMEOUT_S) -> subprocess.CompletedProcess[str]:
    """`program` is the name of a built program, or an absolute path."""
    result = subprocess.run([BINARY_DIRECTORY / program, *map(str, arguments)], capture_output=True, text=True,
                            timeout=timeout_s)
    assert result.returncode == expected_code, f"{arguments} exited with {result.returncode}:\n{result.stderr}"
    return result


def run_nudge(*arguments: object, expected_code: int = 0) -> subprocess.CompletedProcess[str]:
    return run_program(NUDGE, *arguments, expected_code=expected_code)


@functools.cache
def compute_reference(workload: Path, scale: int, step_count: int | None = None, *options: object) -> list[str]:
    """Returns the step lines of `nudge reference`."""
    steps = () if step_count is None else ("--steps", step_count)
    return run_nudge("reference", workload, "--scale", scale, "--cost-scale", 0, *steps, *options).stdout.splitlines()


def export_reference(workload: Path, scale: int, step: int, output_path: Path) -> bytes:
    run_nudge("reference", workload, "--scale", scale, "--cost-scale", 0, "--steps", step, "--export-step", step,
              "--output", output_path)
    return output_path.read_bytes()


def export_step(step: int, output_path: Path, *cluster_arguments: object) -> bytes:
    run_nudge("export", *cluster_arguments, "--step", step, "--format", "raw", "--output", output_path)
    return output_path.read_bytes()


def get_status(*cluster_arguments: object) -> dict[str, Any]:
    status: dict[str, Any] = json.loads(run_nudge("status", *cluster_arguments, "--json").stdout)
    return status


def is_process_alive(pid: int) -> bool:
    try:
        # The main thread is a zombie before the last thread has released the process's files and locks.
        return (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
                or len(os.listdir(f"/proc/{pid}/task")) > 1)
    except (FileNotFoundError, ProcessLookupError):
        return False


def read_peak_memory_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


class BackgroundProcess:
    """A process whose stdout and stderr go to files."""

    def __init__(self, argv: list[str], output_prefix: Path, environment: dict[str, str] | None = None) -> None:
        self.stdout_path = output_prefix.with_suffix(".out")
        self.stderr_path = output_prefix.with_suffix(".err")
        with self.stdout_path.open("w") as stdout, self.stderr_path.open("w") as stderr:
            self.process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr,
                                            env=environment)

    def read_lines(self) -> list[str]:
        """Returns the complete lines of stdout."""
        return self.stdout_path.read_text().split("\n")[:-1]

    def read_stderr(self) -> str:
        return self.stderr_path.read_text()

    def wait_for_output(self, is_complete: Callable[[], bool], description: str) -> None:
        def check_output() -> bool:
            has_exited = self.process.poll() is not None
            if is_complete():
                return True
            assert not has_exited, f"exited with {self.process.returncode} before {description}:\n{self.read_stderr()}"
            return False

        wait_until(check_output, description)

    def wait_for_lines(self, line_count: int) -> None:
        self.wait_for_output(lambda: len(self.read_lines()) >= line_count, f"stdout has {line_count} lines")

    def wait_for_more_lines(self, line_count: int = 10) -> None:
        self.wait_for_lines(len(self.read_lines()) + line_count)

    def wait_for_stderr(self, text: str) -> None:
        self.wait_for_output(lambda: text in self.read_stderr(), f"stderr has '{text}'")

    def wait_for_exit(self, expected_code: int = 0) -> list[str]:
        """Returns the lines of stdout."""
        code = self.process.wait(TIMEOUT_S)
        assert code == expected_code, f"{self.process.args!r} exited with {code}:\n{self.read_stderr()}"
        return self.read_lines()


class ProcessGroup:
    """Starts background processes, and kills those that remain when the test ends."""

    def __init__(self, output_directory: Path) -> None:
        self.output_directory = output_directory
        self.processes: list[BackgroundProcess] = []
        self.port_reservations: list[socket.socket] = []

    def start_process(self, *argv: object, environment: dict[str, str] | None = None) -> BackgroundProcess:
        prefix = self.output_directory / f"process-{len(self.processes)}"
        self.processes.append(BackgroundProcess([str(argument) for argument in argv], prefix, environment))
        return self.processes[-1]

    def start_nudge(self, *arguments: object) -> BackgroundProcess:
        return self.start_process(NUDGE, *arguments)

    def reserve_address(self) -> str:
        """Returns a loopback address on which a node can listen, and that no other socket gets."""
        reservation = socket.socket()
        self.port_reservations.append(reservation)
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def close(self) -> None:
        for background in self.processes:
            background.process.kill()
            background.process.wait()
        for reservation in self.port_reservations:
            reservation.close()


class LocalCluster:
    """A `nudge run` in the background. Its nodes are indexed as in cluster.json."""

    def __init__(self, processes: ProcessGroup, directory: Path, workload: Path, node_count: int,
                 *options: object) -> None:
        self.processes = processes
        self.directory = directory
        cluster_file = directory / "cluster.json"
        cluster_file.unlink(missing_ok=True)
        self.run = processes.start_nudge("run", workload, "--nodes", node_count, "--data-dir", directory, *options)
        self.run.wait_for_output(cluster_file.exists, "cluster.json exists")
        self.nodes: list[dict[str, Any]] = json.loads(cluster_file.read_text())["nodes"]

    def get_connect_arguments(self, *indexes: int) -> list[object]:
        """Returns the --connect form of CLUSTER, by default with all nodes."""
        addresses = [self.nodes[index]["address"] for index in indexes or range(len(self.nodes))]
        return ["--connect", ",".join(addresses), "--secret-file", self.directory / "secret"]

    def get_status(self) -> dict[str, Any]:
        return get_status("--data-dir", self.directory)

    def wait_for_status(self, **expected: object) -> dict[str, Any]:
        """Waits until the status has the `expected` values. `node_count` stands for the length of `nodes`."""

        def find_matching_status() -> dict[str, Any] | None:
            status = self.get_status()
            status["node_count"] = len(status["nodes"])
            return status if all(status[key] == value for key, value in expected.items()) else None

        return wait_until(find_matching_status, f"the status has {expected}")

    def find_coordinator(self) -> int:
        address = self.wait_for_status(state="running")["coordinator"]
        return [node["address"] for node in self.nodes].index(address)

    def signal_node(self, index: int, signal_number: int) -> None:
        os.kill(self.nodes[index]["pid"], signal_number)

    def kill_nodes(self, *indexes: int) -> None:
        for index in indexes:
            self.signal_node(index, signal.SIGKILL)
        wait_until(lambda: not any(is_process_alive(self.nodes[index]["pid"]) for index in indexes), "nodes are dead")

    def restart_node(self, index: int) -> BackgroundProcess:
        node = self.processes.start_process(*self.nodes[index]["argv"])
        self.nodes[index]["pid"] = node.process.pid
        return node

    def stop_run(self) -> list[str]:
        """Stops at a committed step, and returns the step lines of `run`."""
        run_nudge("stop", "--data-dir", self.directory)
        return self.run.wait_for_exit(EXIT_RESUMABLE)

"""The relocatable bundle, and its launch from a host list. A mock ssh command runs each script on this machine."""

import contextlib
import os
import re
import shlex
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, NUDGE, REPOSITORY, SMALL_WORKLOAD, TIMEOUT_S,
                             ProcessGroup, compute_reference, is_process_alive, run_nudge, wait_until)


def run_command(*argv: object, environment: dict[str, str] | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in argv], capture_output=True, text=True, timeout=TIMEOUT_S,
                          env=environment)


@pytest.fixture(scope="module")
def bundle(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    archive = tmp_path_factory.mktemp("bundle") / "bundle.tar.gz"
    result = run_command(REPOSITORY / "scripts/nudge-bundle", NUDGE, archive)
    assert result.returncode == 0, result.stderr
    yield archive
    archive.unlink()


class Launcher:
    """Calls nudge-launch with paths that need quoting."""

    def __init__(self, directory: Path, bundle: Path) -> None:
        self.bundle = bundle
        self.host_file = directory / "hosts"
        self.secret_file = directory / "the secret"
        self.remote_directory = directory / "node's $HOME"
        self.ssh_log = directory / "ssh.log"
        self.mock_ssh = directory / "mock-ssh"
        self.mock_ssh.write_text(f'#!/bin/sh\necho "$@" >>{shlex.quote(str(self.ssh_log))}\nexec sh -c "$2"\n')
        self.mock_ssh.chmod(0o700)

    def launch_nodes(self, host_lines: list[str], *node_options: object) -> subprocess.CompletedProcess[str]:
        self.host_file.write_text("\n".join(host_lines))
        return run_command(REPOSITORY / "scripts/nudge-launch", "--hosts", self.host_file, "--bundle", self.bundle,
                           "--secret-file", self.secret_file, "--remote-dir", self.remote_directory, "--workload",
                           SMALL_WORKLOAD, "--ssh", self.mock_ssh, "--parallel", 3, "--", *node_options)

    def list_live_pids(self) -> list[int]:
        pids = [int(path.read_text()) for path in self.remote_directory.glob("*/pid")]
        return [pid for pid in pids if is_process_alive(pid)]


@pytest.fixture
def launcher(tmp_path: Path, bundle: Path) -> Iterator[Launcher]:
    launcher = Launcher(tmp_path, bundle)
    yield launcher
    for pid in launcher.list_live_pids():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cwd").readlink().parent == launcher.remote_directory:
                os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("name", ["any directory", "job-11:00;1"])
def test_bundle_runs_a_cluster_with_only_its_own_libraries(bundle: Path, tmp_path: Path, name: str) -> None:
    directory = tmp_path / name
    directory.mkdir()
    subprocess.run(["tar", "--extract", "--file", bundle, "--directory", directory], check=True)
    link = tmp_path / "link"
    link.symlink_to(directory / "nudge/bin/nudge")
    result = run_command(link, "run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 5, "--data-dir", tmp_path / "data",
                         environment={"LD_DEBUG": "libs", "LD_DEBUG_OUTPUT": str(tmp_path / "loader")})
    assert result.returncode == 0, result.stderr
    assert result.stdout.splitlines() == compute_reference(SMALL_WORKLOAD, 3, 5)

    # Each log starts with the libraries of the wrapper's shell.
    logs = [path.read_text().partition(f"{directory}/nudge/lib")[2] for path in tmp_path.glob("loader.*")]
    libraries_by_process = [re.findall("calling init: (.*)", log) for log in logs if log]
    assert len(libraries_by_process) == 4
    for libraries in libraries_by_process:
        assert libraries and all(library.startswith(str(directory)) for library in libraries)


def test_launch_starts_and_resumes_a_cluster(launcher: Launcher, processes: ProcessGroup) -> None:
    addresses = [processes.reserve_address() for _ in range(4)]
    host_lines = ["# rack 1", "", *(f"  {address}\r" for address in addresses)]
    result = launcher.launch_nodes(host_lines, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2)
    assert result.returncode == 0, result.stderr
    connect_arguments = shlex.split(result.stdout)
    watch = processes.start_nudge("watch", *connect_arguments)
    watch.wait_for_lines(5)
    assert watch.read_lines()[:5] == compute_reference(SMALL_WORKLOAD, 4, 5)

    assert launcher.secret_file.read_text() not in launcher.ssh_log.read_text()
    secret_files = [launcher.secret_file, *launcher.remote_directory.glob("*/secret")]
    assert [path.stat().st_mode & 0o777 for path in secret_files] == [0o600] * 5

    second_result = launcher.launch_nodes(host_lines)
    assert second_result.returncode == 1 and second_result.stderr.count("already running") == 4
    assert len(launcher.list_live_pids()) == 4
    run_nudge("stop", *connect_arguments)
    wait_until(lambda: not launcher.list_live_pids(), "the nodes have exited")

    resumed_step_count = len(watch.wait_for_exit()) + 5
    assert launcher.launch_nodes(host_lines, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2).returncode == 0
    watch = processes.start_nudge("watch", *connect_arguments)
    watch.wait_for_lines(resumed_step_count)
    assert watch.read_lines()[:resumed_step_count] == compute_reference(SMALL_WORKLOAD, 4, resumed_step_count)


def test_launch_waits_for_the_nodes_of_a_stopped_run(launcher: Launcher, processes: ProcessGroup) -> None:
    addresses = [processes.reserve_address() for _ in range(3)]
    options = ["--steps", ENDLESS_STEP_COUNT, "--keep-last", 2]
    connect_arguments = shlex.split(launcher.launch_nodes(addresses, *options).stdout)
    # The nodes delay their exit for a consumer that has not read the last step.
    watch = processes.start_nudge("watch", *connect_arguments, "--consumer", "reader")
    watch.wait_for_lines(1)
    watch.process.send_signal(signal.SIGSTOP)
    run_nudge("stop", *connect_arguments)
    result = launcher.launch_nodes(addresses, *options)
    assert result.returncode == 0, result.stderr
    assert len(launcher.list_live_pids()) == 3


def test_archive_follows_the_login_umask(launcher: Launcher, processes: ProcessGroup, tmp_path: Path) -> None:
    launcher.mock_ssh.write_text('#!/bin/sh\numask 027\nexec sh -c "$2"\n')
    archive = tmp_path / "archive"
    result = launcher.launch_nodes([processes.reserve_address() for _ in range(3)], "--steps", 2, "--archive", archive)
    assert result.returncode == 0, result.stderr
    wait_until(lambda: not launcher.list_live_pids(), "the nodes have exited")
    assert archive.stat().st_mode & 0o777 == 0o750
    assert [path.stat().st_mode & 0o777 for path in launcher.remote_directory.iterdir()] == [0o700] * 3


def test_launch_reports_a_killed_node(launcher: Launcher, processes: ProcessGroup) -> None:
    addresses = [processes.reserve_address() for _ in range(3)]
    # The last host is unreachable, so the launch lasts until the other nodes exit.
    launcher.mock_ssh.write_text(f"""#!/bin/sh
        case $2 in *{addresses[2].replace(":", "-")}*) exit 255 ;; esac
        sh -c "$2" || exit
        case $2 in *--listen*) touch {launcher.ssh_log}.$$ ;; esac
        """)
    with ThreadPoolExecutor() as executor:
        launch = executor.submit(launcher.launch_nodes, addresses)
        wait_until(lambda: len(list(launcher.ssh_log.parent.glob("ssh.log.*"))) == 2, "two starts have returned")
        wait_until(lambda: sum("paused" in path.read_text() for path in launcher.remote_directory.glob("*/*.log")) == 2,
                   "two nodes wait for the third")
        for pid in launcher.list_live_pids():
            os.kill(pid, signal.SIGKILL)
        stderr = launch.result().stderr
    assert "Started 0 of 3" in stderr and stderr.count("exit code 137") == 2


def test_launch_reports_a_refusal_at_the_founding(launcher: Launcher, processes: ProcessGroup) -> None:
    result = launcher.launch_nodes([processes.reserve_address() for _ in range(3)], "--archive",
                                   launcher.host_file / "archive")
    assert result.returncode == 1 and "Started 0 of 3" in result.stderr
    assert "cannot write to the directory" in result.stderr


@pytest.mark.parametrize("host_lines, expected_error", [
    (["127.0.0.1:1", "-v"], "line 2: '-v' is not HOST or HOST:PORT"),
    (["127.0.0.1 slots=4"], "line 1: '127.0.0.1 slots=4' is not HOST or HOST:PORT"),
    (["127.0.0.1", "127.0.0.1:7470"], "line 2: 127.0.0.1:7470 is listed twice"),
    (["127.0.0.1:1", "127.0.0.1:2"], "lists 2 nodes, and a commit needs 3"),
])
def test_launch_refuses_a_bad_host_list(launcher: Launcher, host_lines: list[str], expected_error: str) -> None:
    result = launcher.launch_nodes(host_lines)
    assert result.returncode == 1 and expected_error in result.stderr
    assert not launcher.ssh_log.exists()


def test_launch_names_each_unreachable_host(launcher: Launcher, processes: ProcessGroup) -> None:
    launcher.mock_ssh.write_text("#!/bin/sh\necho 'Connection refused' >&2\nexit 255\n")
    addresses = [processes.reserve_address() for _ in range(3)]
    result = launcher.launch_nodes(addresses)
    assert result.returncode == 1
    assert all(f"{address} did not start: Connection refused" in result.stderr for address in addresses)


@pytest.mark.parametrize("dynamic_tags", ["--disable-new-dtags", "--enable-new-dtags"])
def test_bundled_libraries_precede_an_rpath(tmp_path: Path, dynamic_tags: str) -> None:
    site_directory = tmp_path / "site's libraries"
    site_directory.mkdir()

    def compile_source(name: str, source: str, *options: str) -> None:
        subprocess.run(["cc", "-xc", "-", "-fPIC", "-o", site_directory / name, f"-L{site_directory}",
                        f"-Wl,-rpath,{site_directory},--disable-new-dtags", *options],
                       input=source, text=True, check=True)

    def build_libraries(version: int) -> None:
        compile_source("libinner.so", f"int get_inner() {{ return {version}; }}", "-shared")
        compile_source("libouter.so", f"int get_inner(); int get_outer() {{ return {version}0 + get_inner(); }}",
                       "-shared", "-linner")

    build_libraries(1)
    compile_source("libplugin.so", "int value;", "-shared")
    compile_source("program", '#include <dlfcn.h>\n#include <stdio.h>\nint get_outer();\n'
                   'int main() { printf("%d %d", get_outer(), dlopen("libplugin.so", RTLD_NOW) != NULL); }',
                   "-louter", "-ldl", f"-Wl,{dynamic_tags}")
    archive = tmp_path / "bundle.tar.gz"
    subprocess.run([REPOSITORY / "scripts/nudge-bundle", site_directory / "program", archive], check=True)
    directory = tmp_path / "job 11:00"
    directory.mkdir()
    subprocess.run(["tar", "--extract", "--file", archive, "--directory", directory], check=True)
    build_libraries(2)
    assert run_command(directory / "program/bin/program").stdout == "11 1"


def test_launch_starts_no_node_if_the_cores_of_a_host_are_unknown(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, SMALL_WORKLOAD)
    launcher.mock_ssh.write_text(f'#!/bin/sh\necho "$@" >>{shlex.quote(str(launcher.ssh_log))}\n'
                                 'case $1$2 in b*thread_siblings*) echo Connection reset >&2; exit 255 ;;\n'
                                 '*thread_siblings*) echo cores 4 ;; esac\n')
    result = launcher.launch_nodes(["a", "b", "c"])
    assert result.returncode == 1 and "the cores of b could not be counted: Connection reset" in result.stderr
    assert "--listen" not in launcher.ssh_log.read_text()


def test_launch_divides_a_host_by_its_numa_domains(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, SMALL_WORKLOAD)
    launcher.mock_ssh.write_text(f'#!/bin/sh\necho "$@" >>{shlex.quote(str(launcher.ssh_log))}\n'
                                 'case $2 in *thread_siblings*) printf "cores 48\\ncores 16\\n" ;; esac\n')
    assert "Started 7 of 7 nodes" in launcher.launch_nodes(["a", "b", "c:9"]).stderr
    commands = re.findall(r"--listen (\S+) .* --secret-file secret (.*?) *&", launcher.ssh_log.read_text())
    assert sorted(commands) == [
        *((f"{host}:{port}", f"--workers {count} --pin --first-core {core}")
          for host in "ab" for port, count, core in [(7470, 24, 0), (7471, 24, 24), (7472, 16, 48)]), ("c:9", "")]

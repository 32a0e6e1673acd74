"""Full, broken and blocked standard streams, and output paths that name a descriptor."""

import fcntl
import json
import os
import subprocess
import tempfile
from pathlib import Path

import nudge
import pytest

from cluster_harness import (BINARY_DIRECTORY, ENDLESS_STEP_COUNT, EXIT_RESUMABLE, NUDGE, SMALL_WORKLOAD, TIMEOUT_S,
                             compute_reference, get_status, run_nudge, run_program, wait_until)

VERBOSE_PROGRAM = BINARY_DIRECTORY / "verbose_application"


def build_shell_argv(redirection, *argv):
    return ["sh", "-c", f'exec "$@" {redirection}', "sh", *map(str, argv)]


def run_redirected(redirection, *arguments):
    return subprocess.run(build_shell_argv(redirection, NUDGE, *arguments), capture_output=True, text=True,
                          timeout=TIMEOUT_S)


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("finished")
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 3, "--data-dir", directory)
    return directory


@pytest.fixture
def pipe(tmp_path):
    """The path of a FIFO of one page, and its read end."""
    path = tmp_path / "pipe"
    os.mkfifo(path)
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        fcntl.fcntl(reader, fcntl.F_SETPIPE_SZ, 4096)
        yield path, reader


def test_full_stderr_changes_no_exit_code(data_directory):
    run = run_redirected("2>/dev/full", "run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 3, "--data-dir", data_directory)
    assert (run.returncode, run.stdout.splitlines()) == (0, compute_reference(SMALL_WORKLOAD, 3, 3))
    assert run_redirected("2>/dev/full", "status", "--data-dir", data_directory / "absent").returncode == 1


@pytest.mark.parametrize("command", ["status", "status --json", "list-steps", "metrics", "verify", "series", "watch"])
def test_full_stdout_is_an_error(finished_run, command):
    result = run_redirected(">/dev/full", *command.split(), "--data-dir", finished_run)
    assert result.returncode == 1
    assert "No space left on device" in result.stderr


def test_nodes_outlive_the_reader_of_their_stderr(processes, pipe, tmp_path):
    pipe_path, reader = pipe
    secret_file = tmp_path / "secret"
    secret_file.touch(0o600)
    secret_file.write_text("the secret of the stream tests")
    addresses = [processes.reserve_address() for _ in range(4)]
    nodes = [processes.start_process(*build_shell_argv(
        f"2>{pipe_path}", NUDGE, "node", SMALL_WORKLOAD, "--nodes", 4, "--scale", 1, "--steps", ENDLESS_STEP_COUNT,
        "--keep-last", 2, "--listen", address, "--join", ",".join(addresses), "--data-dir", tmp_path / f"n{index}",
        "--secret-file", secret_file)) for index, address in enumerate(addresses)]
    cluster = ["--connect", ",".join(addresses), "--secret-file", secret_file]
    wait_until(lambda: get_status(*cluster)["committed_step"] > 0, "a step is committed")
    reader.close()
    nodes[0].process.kill()
    wait_until(lambda: len(get_status(*cluster)["nodes"]) == 3, "the killed node is evicted")
    run_nudge("stop", *cluster)
    for node in nodes[1:]:
        node.wait_for_exit(EXIT_RESUMABLE)


def test_signal_stops_a_run_whose_stdout_is_blocked(processes, pipe, data_directory):
    pipe_path, reader = pipe
    run = processes.start_process(*build_shell_argv(
        f">{pipe_path}", NUDGE, "run", SMALL_WORKLOAD, "--nodes", 3, "--scale", 1, "--steps", ENDLESS_STEP_COUNT,
        "--keep-last", 2, "--data-dir", data_directory))
    run.wait_for_output((data_directory / "cluster.json").exists, "cluster.json exists")
    wait_until(lambda: get_status("--data-dir", data_directory)["committed_step"] > 200, "the pipe is full")
    run.process.terminate()
    node_directories = ["--data-dir", *data_directory.glob("n0?")]
    wait_until(lambda: get_status(*node_directories)["state"] == "finished", "the run has stopped")
    os.set_blocking(reader.fileno(), True)
    line_count = len(reader.readlines())
    run.wait_for_exit(EXIT_RESUMABLE)
    assert line_count == get_status("--data-dir", data_directory)["committed_step"]


def test_output_to_a_descriptor_keeps_the_former_content(finished_run, tmp_path):
    path = tmp_path / "series.csv"
    path.write_text("former\n")
    assert run_redirected(f">>{path}", "series", "--data-dir", finished_run, "--output", "/dev/stdout").returncode == 0
    assert path.read_text() == "former\n" + run_nudge("series", "--data-dir", finished_run).stdout


def test_failed_export_through_a_link_below_dev_keeps_the_target(finished_run):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        target, link = Path(directory, "target"), Path(directory, "link")
        target.write_text("former")
        link.symlink_to(target)
        run_nudge("export", "--data-dir", finished_run, "--step", 99, "--output", link, expected_code=1)
        assert target.read_text() == "former"


def test_output_of_the_application_stays_out_of_the_results(tmp_path, data_directory):
    for command in (["run", "--nodes", 3, "--data-dir", data_directory], ["reference"], ["simulate", "--nodes", 3]):
        result = run_program(VERBOSE_PROGRAM, *command, "--scale", 1, "--steps", 2)
        assert [line.split()[:2] for line in result.stdout.splitlines()] == [["step", "1"], ["step", "2"]]
        assert "loaded the tables" in result.stderr
    assert len(list(nudge.Client(data_directory, program=VERBOSE_PROGRAM).read_patches(0))) == 4


@pytest.mark.parametrize("command", ["run", "reference", "simulate"])
def test_report_accepts_a_kernel_name_in_latin_1(command, tmp_path, data_directory):
    workload = tmp_path / "input.toml"
    workload.write_text("has_latin_1_name = true\n")
    options = {"run": ["--nodes", 3, "--data-dir", data_directory], "simulate": ["--nodes", 3]}.get(command, [])
    run_program(VERBOSE_PROGRAM, command, workload, *options, "--scale", 1, "--steps", 2, "--report",
                tmp_path / "report")
    assert json.loads((tmp_path / "report").read_text())["steps_committed"] == 2


def test_python_error_has_the_whole_message(tmp_path, data_directory):
    workload = tmp_path / "input.toml"
    workload.write_text("fails = true\n")
    run_program(VERBOSE_PROGRAM, "run", workload, "--nodes", 3, "--data-dir", data_directory, expected_code=1)
    with pytest.raises(nudge.NudgeError, match=r"task fill.*relative error: 0\.003"):
        list(nudge.Client(data_directory, program=VERBOSE_PROGRAM).watch_steps())


def test_python_client_decodes_a_new_run_with_its_own_layout(tmp_path):
    directory = tmp_path / "data"
    client = nudge.Client(directory, program=VERBOSE_PROGRAM)
    for length in (1, 4):
        (tmp_path / "input.toml").write_text(f"length = {length}\n")
        run_program(VERBOSE_PROGRAM, "run", tmp_path / "input.toml", "--nodes", 3, "--steps", 1, "--data-dir",
                    directory)
        assert {patch.cell_size[0] for patch in client.read_mesh_patches(1)} == {length / 16}
        directory.rename(tmp_path / f"former-{length}")


def test_failed_thread_start_is_named(tmp_path):
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("the secret of the stream tests")
    result = subprocess.run(
        ["prlimit", f"--stack={1 << 30}", f"--data={1 << 29}", NUDGE, "node", SMALL_WORKLOAD, "--nodes", "3",
         "--scale", "1", "--listen", "127.0.0.1:0", "--join", "127.0.0.1:0", "--data-dir", tmp_path / "data",
         "--secret-file", tmp_path / "secret"], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1
    assert "cannot start a thread" in result.stderr

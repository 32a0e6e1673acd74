"""`run` and the Python client in a process with unusual signal dispositions, streams and limits."""

import fcntl
import os
import signal
import subprocess
import sys

import pytest

import nudge
from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, NUDGE, REPOSITORY, SMALL_WORKLOAD, TIMEOUT_S,
                             compute_reference, get_status, run_nudge, wait_until)

SETUP_STATEMENTS = {
    "ignored_signals": "for number in signal.valid_signals() - {9, 19}: signal.signal(number, signal.SIG_IGN)",
    "blocked_signals": "signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())",
    "closed_streams": "os.closerange(0, 3)",
    "closed_stdout": "os.close(1)",
    "closed_stderr": "os.close(2)",
    "descriptor_limit": "kind = resource.RLIMIT_NOFILE; resource.setrlimit(kind, (12, resource.getrlimit(kind)[1]))",
    "umask": "os.umask(0o777)",
    "deleted_working_directory": "os.chdir(tempfile.mkdtemp()); os.rmdir(os.getcwd())",
}
IMPORTS = "import os, resource, signal, sys, tempfile"
CLIENT_SCRIPT = """
import nudge
{setup}
client = nudge.Client(sys.argv[1], program=sys.argv[2])
assert [committed.step for committed in client.watch_steps()] == [1, 2, 3]
assert len(list(client.read_patches(3))) >= 27
try:
    list(client.read_patches(99))
except nudge.NudgeError as error:
    sys.exit(not str(error).startswith("export exited with code 1: step 99 is not committed"))
sys.exit("no error for step 99")
"""


def build_argv(setup, *arguments):
    return [sys.executable, "-c", f"{IMPORTS}\n{setup}\nos.execv(sys.argv[1], sys.argv[1:])", NUDGE, *arguments]


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("finished")
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 3, "--data-dir", directory)
    return directory


@pytest.mark.parametrize("state", SETUP_STATEMENTS)
def test_run_commits_and_stops_on_a_signal(state, processes, data_directory):
    run = processes.start_process(*build_argv(SETUP_STATEMENTS[state], "run", SMALL_WORKLOAD, "--nodes", 3, "--steps",
                                              ENDLESS_STEP_COUNT, "--data-dir", data_directory))
    run.wait_for_output((data_directory / "cluster.json").exists, "cluster.json exists")
    run.wait_for_output(lambda: get_status("--data-dir", data_directory)["committed_step"] >= 3, "step 3 is committed")
    run.process.terminate()
    run.wait_for_exit(EXIT_RESUMABLE)
    run_nudge("verify", "--data-dir", data_directory)
    assert (data_directory / "endpoints.json").read_text().startswith('{"addresses"')
    assert all(path.stat().st_mode & 0o600 == 0o600 for path in data_directory.rglob("*"))


def test_full_non_blocking_stdout_loses_no_step(tmp_path):
    read_descriptor, write_descriptor = os.pipe()
    fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 4096)
    os.set_blocking(write_descriptor, False)
    argv = [NUDGE, "run", SMALL_WORKLOAD, "--nodes", "3", "--steps", "150", "--cost-scale", "0", "--data-dir", tmp_path]
    with subprocess.Popen(argv, stdout=write_descriptor) as run, open(read_descriptor) as output:
        os.close(write_descriptor)
        wait_until((tmp_path / "cluster.json").exists, "cluster.json exists")
        wait_until(lambda: run.poll() is not None or get_status("--data-dir", tmp_path)["committed_step"] == 150,
                   "the pipe is full")
        assert output.read().splitlines() == compute_reference(SMALL_WORKLOAD, 3, 150)
    assert run.returncode == 0


@pytest.mark.parametrize("state", SETUP_STATEMENTS)
def test_python_client_reads_steps_and_raises_for_a_missing_one(state, finished_run):
    script = IMPORTS + CLIENT_SCRIPT.format(setup=SETUP_STATEMENTS[state])
    subprocess.run([sys.executable, "-B", "-c", script, finished_run, NUDGE], check=True, timeout=TIMEOUT_S,
                   env={**os.environ, "PYTHONPATH": REPOSITORY / "python"})


def test_python_client_reports_a_killed_subcommand_although_sigchld_is_ignored(tmp_path):
    program = tmp_path / "killed"
    program.write_text("#!/bin/sh\nkill -KILL $$\n")
    program.chmod(0o700)
    previous_handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with pytest.raises(nudge.NudgeError, match="watch was terminated"):
            list(nudge.Client(tmp_path, program=program).watch_steps())
    finally:
        signal.signal(signal.SIGCHLD, previous_handler)


def test_run_continues_in_new_segments_at_the_file_size_limit(tmp_path):
    workload = tmp_path / "workload.toml"
    workload.write_text("mesh = {patches_per_node = 8, patch_cells = 64, fields = 2}\n")
    arguments = [workload, "--scale", 3, "--steps", 24, "--cost-scale", 0]
    # Python ignores the signal, which the program would inherit.
    setup = "signal.signal(signal.SIGXFSZ, signal.SIG_DFL); resource.setrlimit(resource.RLIMIT_FSIZE, (4 << 20,) * 2)"
    argv = build_argv(setup, "run", *arguments, "--nodes", 5, "--data-dir", tmp_path / "data")
    result = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    assert result.stdout == run_nudge("reference", *arguments).stdout

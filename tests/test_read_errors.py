"""A failed read is never taken for absence or for corruption. The system calls that read a run fail one by one."""

import os
import shutil
import subprocess

import pytest

from cluster_harness import NUDGE, SMALL_WORKLOAD, TIMEOUT_S, run_nudge
from test_settings import list_verified_steps, run_to_step

SYSTEM_CALLS = ["openat", "read", "pread64", "newfstatat", "statx", "getdents64", "getxattr", "access"]
ERROR_TEXT = "Input/output error"
KEPT_STEPS = [2, 4, 6, 8]
# Of each system call, evenly spaced. With all calls, this file takes a quarter of an hour of one core.
MAX_FAILURE_COUNT = int(os.environ.get("NUDGE_READ_FAILURE_COUNT", 12))


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """A directory with `data` and `archive`. The manifest before the newest has another --keep-every."""
    directory = tmp_path_factory.mktemp("original")
    for keep_every, step in (2, 4), (6, 6), (2, 8):
        run_to_step(directory / "data", step, "--archive", directory / "archive", "--keep-last", 1, "--keep-every",
                    keep_every, "--scale", 1)
    return directory


def run_traced(directory, paths, system_call, arguments, failed_index=None):
    """Returns the result, and the number of calls on `paths`. Only the main thread is traced."""
    log_path = directory.with_suffix(".trace")
    injection = ["-e", f"inject={system_call}:error=EIO:when={failed_index}"] if failed_index else []
    result = subprocess.run(["strace", "-qq", "-o", log_path, "-e", f"trace={system_call}", *injection,
                             *(f"--trace-path={path}" for path in paths), NUDGE, *map(str, arguments)],
                            capture_output=True, timeout=TIMEOUT_S)
    return result, log_path.read_text().count(f"{system_call}(")


def fail_each_read(directory, arguments, reset_files=lambda: None, paths=None, system_calls=SYSTEM_CALLS):
    """Yields a description of each failure, the result with it, and the result without it."""
    reset_files()
    paths = paths or [directory, *directory.rglob("*")]
    failure_count = 0
    for system_call in system_calls:
        reset_files()
        expected, call_count = run_traced(directory, paths, system_call, arguments)
        assert expected.returncode == 0, expected.stderr
        for index in range(1, call_count + 1, call_count // MAX_FAILURE_COUNT + 1):
            reset_files()
            result, _ = run_traced(directory, paths, system_call, arguments, index)
            trace = directory.with_suffix(".trace").read_text().splitlines()
            failure_count += 1
            yield f"{[line for line in trace if 'INJECTED' in line]}: {result.stderr.decode()}", result, expected
    assert failure_count > 0


def copy_run(original, directory):
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(original, directory)


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*")}


@pytest.mark.parametrize("location", ["archive", "data"])
@pytest.mark.parametrize("command", ["list-steps", "watch", "status --json", "verify",
                                     "export --step 8 --output /dev/stdout"], ids=lambda text: text.split()[0])
def test_reader_gives_the_same_output_or_names_the_error(original, command, location):
    mistakes = []
    for failure, result, expected in fail_each_read(original, [*command.split(), "--data-dir", original / location]):
        is_unaffected = (result.returncode, result.stdout) == (0, expected.stdout)
        if not is_unaffected and ERROR_TEXT.encode() not in result.stderr + result.stdout:
            mistakes.append(failure)
    assert mistakes == []


@pytest.mark.parametrize("has_data_directory", [False, True])
def test_prune_deletes_nothing_more(original, tmp_path, has_data_directory):
    directory = tmp_path / "run"
    arguments = ["prune", "--archive", directory / "archive", *["--data-dir", directory / "data"] * has_data_directory]
    copy_run(original, directory)
    run_nudge(*arguments)
    assert list_verified_steps("--archive", directory / "archive") == KEPT_STEPS
    expected_files = list_files(directory) & list_files(original)
    for failure, _, _ in fail_each_read(directory, arguments, lambda: copy_run(original, directory)):
        assert expected_files - list_files(directory) == set(), failure


def test_prune_uses_the_newest_settings(original, tmp_path):
    directory = tmp_path / "run"
    archive = directory / "archive"
    for failure, _, _ in fail_each_read(directory, ["prune", "--archive", archive],
                                        lambda: copy_run(original, directory),
                                        [archive / "step-0000000008.manifest"], ["pread64"]):
        assert list_verified_steps("--archive", archive) == KEPT_STEPS, failure


def test_export_names_a_read_that_keeps_failing(original, tmp_path):
    parts = [f"--trace-path={path}" for path in original.glob("archive/step-0000000004/*")]
    result = subprocess.run(["strace", "-o", os.devnull, "-e", "inject=pread64:error=EIO", *parts, NUDGE, "export",
                             "--archive", original / "archive", "--step", "4", "--output", tmp_path / "step.raw"],
                            capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1 and ERROR_TEXT in result.stderr


def test_resume_keeps_the_newest_settings(original, tmp_path):
    directory = tmp_path / "run"
    archive = directory / "archive"
    arguments = ["run", SMALL_WORKLOAD, "--nodes", 3, "--cost-scale", 0, "--steps", 11, "--archive", archive,
                 "--data-dir", directory / "next"]
    for failure, result, _ in fail_each_read(directory, arguments, lambda: copy_run(original, directory),
                                             [archive / "step-0000000008.manifest"], ["pread64"]):
        if result.returncode != 0:
            assert ERROR_TEXT in failure
            run_nudge(*arguments)
        assert list_verified_steps("--archive", archive) == [*KEPT_STEPS, 10, 11], failure


def test_unreadable_owner_file_does_not_replace_the_secret(data_directory):
    run_to_step(data_directory, 2)
    secret = (data_directory / "secret").read_bytes()
    arguments = ["run", SMALL_WORKLOAD, "--cost-scale", 0, "--steps", 2, "--data-dir", data_directory]
    for failure, _, _ in fail_each_read(data_directory, arguments, paths=list(data_directory.glob("secret.*")),
                                        system_calls=["openat"]):
        assert (data_directory / "secret").read_bytes() == secret, failure

"""Application code that throws, crashes, exits or hangs is named and contained, and leaves the saved steps intact."""

import json
import os
import re
import shlex
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import (BINARY_DIRECTORY, EXIT_RESUMABLE, BackgroundProcess, ProcessGroup, get_status,
                             is_process_alive, run_program, wait_until)
from test_reported_state import NodeProcesses

APPLICATION = BINARY_DIRECTORY / "crashing_application"
CAUSES = {"exception": "negative density", "abort": "SIGABRT", "stack_overflow": "SIGSEGV", "exit": "called exit(0)",
          "_exit": "called _exit(0)", "exit_in_thread": "called quick_exit(0)", "bad_alloc": "out of memory",
          "heap_overrun": "SIGABRT"}

Starter = Callable[..., BackgroundProcess]


@pytest.fixture
def start_failing(processes: ProcessGroup, tmp_path: Path) -> Starter:
    """Returns a function that starts a process with the variables that crashing_application.cpp describes."""

    def start_process(failure: str, *argv: object, callback: str = "", is_once: bool = False) -> BackgroundProcess:
        return processes.start_process(*argv, environment={
            **os.environ, "NUDGE_TEST_FAILURE": failure, "NUDGE_TEST_CALLBACK": callback, "TMPDIR": str(tmp_path),
            "NUDGE_TEST_MARKER": str(tmp_path / "marker") if is_once else ""})

    return start_process


@pytest.fixture(scope="module")
def expected_lines() -> list[str]:
    return run_program(APPLICATION, "reference").stdout.splitlines()


def read_error(process: BackgroundProcess) -> str:
    process.wait_for_exit(1)
    return process.read_stderr().splitlines()[-1]


def read_debugger_command(process: BackgroundProcess) -> list[str]:
    (command,) = re.findall(r"^  (gdb .*)", process.read_stderr(), re.MULTILINE)
    return shlex.split(command)


def replay_task(start_failing: Starter, process: BackgroundProcess, failure: str,
                callback: str = "") -> BackgroundProcess:
    command = read_debugger_command(process)
    return start_failing(failure, *command[command.index("--args") + 1:], callback=callback)


@pytest.mark.parametrize("failure, node_count", [("exception", 8), ("abort", 8), ("stack_overflow", 8), ("exit", 3),
                                                 ("_exit", 4), ("exit_in_thread", 4), ("bad_alloc", 3),
                                                 ("heap_overrun", 3), ("heap_overrun", 5)])
def test_failing_task_stops_the_run(failure: str, node_count: int, start_failing: Starter, expected_lines: list[str],
                                    tmp_path: Path) -> None:
    data_directory, archive = tmp_path / "the lab's data", tmp_path / "archive"
    argv = [APPLICATION, "run", "--nodes", node_count, "--data-dir", data_directory, "--archive", archive]
    run = start_failing(failure, *argv)
    error = read_error(run)
    assert CAUSES[failure] in error and "advance_density" in error and "step 4" in error
    assert run.read_lines() == expected_lines[:3]
    assert ("fill_stack" if failure == "stack_overflow" else "backtrace:") in run.read_stderr()
    assert ("buffered message" in run.read_stderr()) == (failure == "exit")
    reports = [path.read_text() for path in data_directory.glob("*/crash-report")]
    assert sum("threw an exception" not in report for report in reports) <= (0 if failure == "exception" else 3)
    watch = run_program(APPLICATION, "watch", "--archive", archive, expected_code=1)
    assert watch.stdout.splitlines()[-1] == expected_lines[2] and CAUSES[failure] in watch.stderr
    status = get_status("--archive", archive)
    assert (status["state"], status["committed_step"], status["final_step"]) == ("failed", 3, len(expected_lines))

    assert CAUSES[failure] in read_error(replay_task(start_failing, run, failure))
    replay_task(start_failing, run, "none").wait_for_exit()

    run_program(APPLICATION, "verify", "--data-dir", data_directory)
    assert start_failing("none", *argv).wait_for_exit() == expected_lines


@pytest.mark.parametrize("failure", ["exception", "abort"])
def test_task_that_fails_on_a_thief_is_named(failure: str, start_failing: Starter, tmp_path: Path) -> None:
    run = start_failing(failure, APPLICATION, "run", "--nodes", 5, "--policy", "shuffle", "--steps", 1000,
                        "--data-dir", tmp_path / "data", callback="borrowed_task")
    error = read_error(run)
    assert CAUSES[failure] in error and re.search(r"task increment\(0\) of patch (\d+) in step \d+.*row \1", error)
    assert CAUSES[failure] in read_error(replay_task(start_failing, run, failure, "any_task"))


@pytest.mark.parametrize("callback, node_count", [("initialize_patch", 3), ("build_stage", 4), ("run_task", 6),
                                                  ("finish_stage", 3)])
def test_exit_in_every_patch_stops_the_run(callback: str, node_count: int, start_failing: Starter,
                                           data_directory: Path) -> None:
    run = start_failing("exit", APPLICATION, "run", "--nodes", node_count, "--workers", 2, "--data-dir", data_directory,
                        callback=callback)
    step = 1 if callback == "initialize_patch" else 4
    function_name = r"task increment\(0\)" if callback == "run_task" else callback
    pattern = rf"after step {step - 1}: {function_name} of patch \d+ in step {step}.* called exit"
    assert re.search(pattern, read_error(run))


@pytest.mark.parametrize("command", [["reference"], ["reference", "--threads", 3], ["simulate", "--nodes", 3]])
@pytest.mark.parametrize("failure", ["exception", "stack_overflow", "exit", "_exit"])
def test_single_process_names_and_saves_the_task(command: list[object], failure: str, start_failing: Starter) -> None:
    process = start_failing(failure, APPLICATION, *command, callback="run_task")
    pattern = rf"task increment\(0\) of patch (\d+) in step 4, stage 0 \(row \1\).*{re.escape(CAUSES[failure])}"
    assert re.search(pattern, read_error(process))
    assert ("fill_stack" if failure == "stack_overflow" else "fail_if_selected") in process.read_stderr()
    # The task has incremented its block in place, so it fails again only if that is undone.
    assert re.search(pattern, read_error(replay_task(start_failing, process, failure, "run_task")))


@pytest.mark.parametrize("callback", ["factory", "initialize_patch", "build_stage", "finish_stage"])
def test_reference_fails_if_a_callback_exits(callback: str, start_failing: Starter) -> None:
    reference = start_failing("exit", APPLICATION, "reference", callback=callback)
    reference.wait_for_exit(1)
    lines = reference.read_stderr().splitlines()
    assert "buffered message" in lines and "buffered message" not in reference.read_lines()
    lines.remove("buffered message")
    assert re.match(rf"error: ({callback}|the application) .*called exit\(0\)", lines[-1])


def test_stack_overflow_does_not_reach_the_stack_of_another_thread(start_failing: Starter) -> None:
    """The compiler merges three calls of fill_stack into one frame, which skipped a guard page in 1 of 6 runs."""
    for _ in range(30):
        process = start_failing("stack_overflow", APPLICATION, "reference", "--threads", 3, callback="run_task")
        assert "raised SIGSEGV" in read_error(process)


@pytest.mark.skipif(shutil.which("gdb") is None, reason="needs gdb")
@pytest.mark.parametrize("failure", ["exception", "abort", "exit"])
def test_debugger_stops_at_the_fault(failure: str, start_failing: Starter) -> None:
    reference = start_failing(failure, APPLICATION, "reference")
    reference.wait_for_exit(1)
    command = read_debugger_command(reference)
    index = command.index("--args")
    debugger = start_failing(failure, *command[:index], "-batch", "-nx", "-ex", "backtrace", *command[index:])
    assert any(line.startswith("#") and "fail_if_selected" in line for line in debugger.wait_for_exit())


def test_replay_refuses_a_damaged_file(start_failing: Starter) -> None:
    reference = start_failing("abort", APPLICATION, "reference")
    reference.wait_for_exit(1)
    path = Path(read_debugger_command(reference)[-1])
    for content, message in [(path.read_bytes()[:-1], "truncated or corrupt"), (b"text", "is not a task")]:
        path.write_bytes(content)
        assert message in run_program(APPLICATION, "replay", path, expected_code=1).stderr


@pytest.mark.parametrize("failure, node_count", [("bad_alloc", 4), ("abort", 3), ("hang", 3), ("hang", 4)])
def test_fault_of_one_node_does_not_stop_the_run(failure: str, node_count: int, start_failing: Starter,
                                                 expected_lines: list[str], data_directory: Path) -> None:
    options = ["--task-timeout", 2] if failure == "hang" else []
    run = start_failing(failure, APPLICATION, "run", "--nodes", node_count, "--data-dir", data_directory, *options,
                        is_once=True)
    assert run.wait_for_exit() == expected_lines
    assert "warning: task advance_density" in run.read_stderr()


def test_node_without_memory_at_the_start_does_not_stop_the_run(start_failing: Starter, data_directory: Path) -> None:
    run = start_failing("bad_alloc", APPLICATION, "run", "--nodes", 4, "--data-dir", data_directory,
                        callback="initialize_patch", is_once=True)
    assert len(run.wait_for_exit()) == 8


def test_task_that_exceeds_the_timeout_everywhere_finishes(start_failing: Starter, expected_lines: list[str],
                                                           data_directory: Path) -> None:
    run = start_failing("long_task", APPLICATION, "run", "--nodes", 3, "--data-dir", data_directory,
                        "--task-timeout", 2)
    assert run.wait_for_exit() == expected_lines
    assert "is being run again" in run.read_stderr() and "exited" not in run.read_stderr()


def test_endless_task_is_named_lowers_the_rate_and_does_not_block_the_exit(start_failing: Starter,
                                                                           data_directory: Path) -> None:
    run = start_failing("hang", APPLICATION, "run", "--nodes", 3, "--data-dir", data_directory)
    run.wait_for_stderr("has been running for")
    location = ["--data-dir", data_directory]
    wait_until(lambda: "advance_density" in str(get_status(*location)["warnings"]), "the status names the task")
    initial_rate = get_status(*location)["report"]["steps_per_hour"]
    wait_until(lambda: get_status(*location)["report"]["steps_per_hour"] < 0.9 * initial_rate, "the rate falls")
    run_program(APPLICATION, "stop", *location)
    run.wait_for_exit(EXIT_RESUMABLE)
    assert sum("stopped at step 3" in path.read_text() for path in data_directory.glob("*/stderr.log")) == 3


def test_hung_sync_does_not_block_the_exit(start_failing: Starter, expected_lines: list[str],
                                           data_directory: Path) -> None:
    run = start_failing("hung_disk", APPLICATION, "run", "--nodes", 5, "--data-dir", data_directory, is_once=True)
    assert run.wait_for_exit() == expected_lines
    logs = [path.read_text() for path in data_directory.glob("*/stderr.log")]
    assert sum("have not finished within" in log for log in logs) == 1
    assert all("finished at step 8" in log for log in logs)


@pytest.mark.parametrize("command", ["run", "reference"])
def test_unlimited_stack_applies_to_workers(command: str, start_failing: Starter, data_directory: Path) -> None:
    options = ["--nodes", 3, "--data-dir", data_directory] if command == "run" else ["--threads", 4]
    process = start_failing("large_stack", "prlimit", "--stack=unlimited", APPLICATION, command, *options,
                            callback="run_task")
    assert len(process.wait_for_exit()) == 8


def test_task_that_causes_sigkill_is_named_and_ends_at_most_four_nodes(start_failing: Starter,
                                                                       data_directory: Path) -> None:
    """The run then fails, or pauses because the dead nodes had all copies of a patch or a majority of the voters."""
    run = start_failing("sigkill", APPLICATION, "run", "--nodes", 10, "--policy", "none", "--data-dir", data_directory)
    run.wait_for_stderr("was running when its node was lost")
    assert re.search(r"advance_density.* in step 4.* was running when its node was lost", run.read_stderr())
    run.wait_for_output(lambda: re.search("paused at|the run failed", run.read_stderr()) is not None, "the run halts")
    assert 3 <= len(set(re.findall(r"(n\d+) was killed", run.read_stderr()))) <= 4


@pytest.mark.parametrize(("node_count", "overlap"), [(3, False), (10, True)])
def test_kills_during_one_correct_task_do_not_fail_the_run(node_count: int, overlap: bool, start_failing: Starter,
                                                           expected_lines: list[str], data_directory: Path,
                                                           tmp_path: Path) -> None:
    """With `overlap`, the nodes return only during the delay of the task."""
    run = start_failing("wait_for_release", APPLICATION, "run", "--nodes", node_count, "--policy", "none",
                        "--data-dir", data_directory)
    run.wait_for_lines(3)
    nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
    argv_by_pid = {node["pid"]: node["argv"] for node in nodes}
    absent_pids = []

    def is_repaired() -> bool:
        status = get_status("--data-dir", data_directory)
        return (len(status["nodes"]), status["min_copies"]) == (node_count - len(absent_pids), 3)

    for kill_index in range(4):
        if overlap:
            wait_until(is_repaired, "the remaining nodes have 3 copies")
        marker = wait_until(lambda: next(tmp_path.glob("running-*"), None), "a node runs the task")
        marker.rmdir()
        pid = int(marker.name.removeprefix("running-"))
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda pid=pid: not is_process_alive(pid), "the node has died")
        if kill_index == 3:
            (tmp_path / "release").touch()
            if overlap:
                run.wait_for_stderr("is delayed by")
        absent_pids.append(pid)
        while absent_pids and (kill_index == 3 or not overlap):
            argv = argv_by_pid[absent_pids.pop()]
            argv_by_pid[start_failing("wait_for_release", *argv).process.pid] = argv
    assert run.wait_for_exit() == expected_lines


def test_callback_that_causes_sigkill_is_named(start_failing: Starter, data_directory: Path) -> None:
    run = start_failing("sigkill", APPLICATION, "run", "--nodes", 4, "--data-dir", data_directory,
                        callback="finish_stage")
    run.wait_for_output(lambda: re.search("paused at|error: ", run.read_stderr()) is not None, "the run halts")
    assert re.search(r"was killed during finish_stage of patch \d+ in step 4", run.read_stderr())


def test_watchdog_names_a_task_that_causes_sigkill(processes: ProcessGroup, start_failing: Starter,
                                                   data_directory: Path) -> None:
    """After the first death, 3 nodes begin no epoch, so no other node can name the task."""
    cluster = NodeProcesses(processes, data_directory, 3)
    nodes = [start_failing("sigkill", APPLICATION, "node", "--restart", "--nodes", 3, "--listen", address, "--join",
                           ",".join(cluster.addresses), "--secret-file", cluster.secret_file, "--data-dir",
                           cluster.get_directory(index)) for index, address in enumerate(cluster.addresses)]
    wait_until(lambda: any("is started again" in node.read_stderr() for node in nodes), "a node has died")
    assert any(re.search(r"was killed during .* of patch \d+ in step 4", node.read_stderr()) for node in nodes)


@pytest.mark.parametrize("callback", ["build_stage", "finish_stage"])
def test_other_nodes_name_a_callback_that_causes_sigkill(callback: str, start_failing: Starter, data_directory: Path,
                                                         monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NUDGE_TEST_PATCH", "0")
    run = start_failing("sigkill", APPLICATION, "run", "--nodes", 10, "--policy", "none", "--data-dir", data_directory,
                        callback=callback)
    run.wait_for_stderr(f"{callback} of patch 0 in step 4 was running when its node was lost")


def test_progress_rate_does_not_rise_at_a_stop_during_a_hung_task(start_failing: Starter, data_directory: Path) -> None:
    run = start_failing("hang", APPLICATION, "run", "--nodes", 3, "--task-timeout", 600, "--data-dir", data_directory)

    def list_rates() -> list[int]:
        return [int(rate) for rate in re.findall(r"at step 3 of 8, (\d+) steps per hour", run.read_stderr())]

    run.wait_for_output(lambda: len(list_rates()) >= 2, "two progress lines of step 3")
    run_program(APPLICATION, "stop", "--data-dir", data_directory)
    run.wait_for_exit(EXIT_RESUMABLE)
    assert list_rates() == sorted(list_rates(), reverse=True)

"""A task that throws or crashes stops the run, is named, and leaves the saved steps intact."""

import os
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, ProcessGroup

APPLICATION = BINARY_DIRECTORY / "crashing_application"


@pytest.mark.parametrize("failure, cause, max_crash_count", [
    ("exception", "negative density", 0),
    ("abort", "SIGABRT", 3),
    ("stack_overflow", "SIGSEGV", 3),
])
def test_failing_task_stops_the_run(failure: str, cause: str, max_crash_count: int, processes: ProcessGroup,
                                    data_directory: Path) -> None:
    argv = [APPLICATION, "run", "--nodes", 8, "--data-dir", data_directory]
    run = processes.start_process(*argv, environment={**os.environ, "NUDGE_TEST_FAILURE": failure})
    lines = run.wait_for_exit(1)
    error = run.read_stderr().splitlines()[-1]
    assert cause in error and "advance_density" in error and "step 4" in error
    assert len(list(data_directory.glob("*/crash-report"))) <= max_crash_count

    expected_lines = processes.start_process(APPLICATION, "reference").wait_for_exit()
    assert len(lines) <= 3 and lines == expected_lines[:len(lines)]
    processes.start_process(APPLICATION, "verify", "--data-dir", data_directory).wait_for_exit()
    assert processes.start_process(*argv).wait_for_exit() == expected_lines

"""A run that computes lost steps again treats them as steps under way, and compares all that it can."""

import os
import shutil

from cluster_harness import BINARY_DIRECTORY, run_program

CRASHING = BINARY_DIRECTORY / "crashing_application"
CHANGING = BINARY_DIRECTORY / "changing_application"


def delete_segments(directory):
    paths = list(directory.rglob("*.segment"))
    assert paths
    for path in paths:
        path.unlink()


def resume_without_records(processes, program, directory, *options, **variables):
    delete_segments(directory)
    return processes.start_process(program, "run", "--data-dir", directory, "--recompute-after", 0, *options,
                                   environment={**os.environ, **variables})


def test_crashing_task_fails_the_run(processes, tmp_path):
    run_program(CRASHING, "run", "--nodes", 6, "--steps", 8, "--data-dir", tmp_path / "run")
    run = resume_without_records(processes, CRASHING, tmp_path / "run", "--steps", 12, NUDGE_TEST_FAILURE="abort")
    run.wait_for_exit(1)
    assert "advance_density" in run.read_stderr().splitlines()[-1]


def test_timeout_of_a_long_task_grows(processes, tmp_path):
    run_program(CRASHING, "run", "--nodes", 4, "--steps", 8, "--data-dir", tmp_path / "run")
    run = resume_without_records(processes, CRASHING, tmp_path / "run", "--steps", 12, "--task-timeout", 2,
                                 NUDGE_TEST_FAILURE="long_task")
    assert run.wait_for_exit() == run_program(CRASHING, "reference", "--steps", 12).stdout.splitlines()


def test_mark_of_an_uncommitted_step_is_a_difference(processes, tmp_path):
    run_program(CHANGING, "run", "--nodes", 3, "--steps", 10, "--commit-interval", 10, "--data-dir", tmp_path / "run")
    run = resume_without_records(processes, CHANGING, tmp_path / "run", "--steps", 12,
                                 CHANGING_APPLICATION_END_TIME="2")
    run.wait_for_exit(1)
    assert "step 4 was computed again and differs from its commit: it calls keep_step or end_run" in run.read_stderr()


def test_corrupt_chunk_of_many_steps_costs_one_restart(tmp_path):
    directory = tmp_path / "run"
    run_program(CHANGING, "run", "--nodes", 3, "--steps", 30, "--data-dir", directory)
    for path in directory.rglob("*.segment"):
        path.write_bytes(path.read_bytes().replace(b"payload\0", b"PAYLOAD\0"))
    run_program(CHANGING, "run", "--steps", 32, "--recompute-after", 0, "--data-dir", directory)
    assert (directory / "n00" / "stderr.log").read_text().count("restarting: the run computes step 30 again") == 1


def test_run_stays_paused_without_its_origin(processes, tmp_path):
    run_program(CHANGING, "run", "--nodes", 3, "--steps", 6, "--data-dir", tmp_path / "source")
    origin = ["--from", tmp_path / "source"]
    run_program(CHANGING, "run", *origin, "--nodes", 3, "--steps", 12, "--data-dir", tmp_path / "run")
    shutil.move(tmp_path / "source", tmp_path / "moved")
    run = resume_without_records(processes, CHANGING, tmp_path / "run", *origin, "--steps", 14)
    run.wait_for_stderr("no older step is complete")
    shutil.move(tmp_path / "moved", tmp_path / "source")
    assert run.wait_for_exit()[-1] == run_program(CHANGING, "reference", "--steps", 14).stdout.splitlines()[-1]

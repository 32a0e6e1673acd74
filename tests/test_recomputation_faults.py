"""A run that computes lost steps again treats them as steps under way, and compares all that it can."""

import json
import os
import shutil
import signal

from cluster_harness import BINARY_DIRECTORY, ENDLESS_STEP_COUNT, run_program, wait_until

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


def test_history_gap_is_skipped(processes, tmp_path):
    options = ["--nodes", 3, "--keep-last", 1, "--keep-every", 10, "--archive", tmp_path / "archive"]
    run_program(CHANGING, "run", *options, "--steps", 40, "--data-dir", tmp_path / "first")
    for path in (tmp_path / "archive").glob("*.manifest"):
        if path.stem.endswith(("20", "30")):
            os.truncate(path, 10)
    for path in (tmp_path / "archive").rglob("*.segment"):
        if path.parent.name.endswith("40"):
            path.write_bytes(path.read_bytes().replace(b"payload\0", b"PAYLOAD\0"))
    run = processes.start_process(CHANGING, "run", *options, "--steps", ENDLESS_STEP_COUNT, "--recompute-after", 0,
                                  "--data-dir", tmp_path / "second")
    expected_line = run_program(CHANGING, "reference", "--steps", 42).stdout.splitlines()[-1]
    run.wait_for_output(lambda: expected_line in run.read_lines(), "step 42 has the reference's digest")
    assert "the digests of steps" in run.read_stderr()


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


def test_run_stays_paused_without_its_imported_file(processes, tmp_path):
    plotfile = tmp_path / "initial"
    options = ["--set", "max_level=0"]
    run_program(CHANGING, "reference", *options, "--steps", 3, "--export-step", 3, "--format", "plotfile",
                "--output", plotfile)
    run = processes.start_process(CHANGING, "run", *options, "--set", f"import.path={plotfile}", "--nodes", 9,
                                  "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2, "--recompute-after", 1,
                                  "--data-dir", tmp_path / "run")
    run.wait_for_lines(50)
    wait_until(lambda: "min_copies: 3" in run_program(CHANGING, "status", "--data-dir", tmp_path / "run").stdout,
               "all copies are stored")
    shutil.rmtree(plotfile)
    nodes = json.loads((tmp_path / "run" / "cluster.json").read_text())["nodes"]
    # A replica set is a third of the ring apart.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for index in (1, 4, 7):
            os.kill(nodes[index]["pid"], signal_number)
    run.wait_for_stderr("needs the imported file")

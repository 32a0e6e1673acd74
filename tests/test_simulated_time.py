"""end_run and keep_step on real processes, through the schedule of examples/blob."""

import json
import os
import shutil
import signal

import pytest

from cluster_harness import BINARY_DIRECTORY, get_status, run_program
import nudge

BLOB = BINARY_DIRECTORY / "blob"
MESH = ["--set", "mesh.root_patches=3", "--set", "mesh.patch_cells=8", "--set", "mesh.max_level=1"]
SCHEDULE = [*MESH, "--set", "time.stop_time=1.6", "--set", "time.output_interval=0.45"]
SPARSE_COMMITS = ["--steps", 1000, "--commit-interval", 7]


def list_saved_times(directory):
    client = nudge.Client(directory, program=BLOB)
    series = client.read_series()
    times = dict(zip(series["step"].tolist(), series["time"].tolist()))
    return [times[saved.step] for saved in client.list_saved_steps()]


def compute_lines(*options):
    return run_program(BLOB, "reference", *options).stdout


@pytest.mark.parametrize("has_archive", [False, True])
def test_run_ends_at_its_stop_time_and_keeps_its_output_times(tmp_path, has_archive):
    archive = ["--archive", tmp_path / "archive"] if has_archive else []
    command = [BLOB, "run", *SCHEDULE, *SPARSE_COMMITS, "--nodes", 4, "--workers", 2, "--keep-last", 1,
               "--data-dir", tmp_path / "run", *archive]
    result = run_program(*command)
    assert result.stdout == compute_lines(*SCHEDULE, *SPARSE_COMMITS)
    last_step = int(result.stdout.splitlines()[-1].split()[1])
    assert last_step < 30 and f"finished at step {last_step}" in result.stderr
    for directory in [tmp_path / "run", *archive[1:]]:
        assert [time for time in list_saved_times(directory) if time < 1.4 or time == 1.6] == [0.45, 0.9, 1.35, 1.6]
        status = get_status("--data-dir", directory)
        assert (status["state"], status["final_step"]) == ("finished", last_step)
        run_program(BLOB, "verify", "--data-dir", directory)
        assert run_program(BLOB, "watch", "--data-dir", directory).stdout == result.stdout

    if has_archive:
        shutil.rmtree(tmp_path / "run")
    assert f"finished at step {last_step}" in run_program(*command).stderr
    assert get_status("--data-dir", tmp_path / "run")["committed_step"] == last_step


def test_simulate_ends_at_the_stop_time():
    expected = compute_lines(*SCHEDULE, *SPARSE_COMMITS)
    assert run_program(BLOB, "simulate", *SCHEDULE, *SPARSE_COMMITS, "--nodes", 12).stdout == expected
    assert run_program(BLOB, "simulate", *SCHEDULE, *SPARSE_COMMITS, "--nodes", 6, "--faults").stdout == expected


def test_a_later_stop_time_continues_an_ended_run(tmp_path):
    options = [*MESH, "--set", "time.output_interval=0.5", *SPARSE_COMMITS]
    run_program(BLOB, "run", *options, "--set", "time.stop_time=1", "--nodes", 3, "--data-dir", tmp_path / "first")
    later = [*options, "--set", "time.stop_time=2"]
    expected = compute_lines(*later).splitlines()
    assert compute_lines(*later, "--from", tmp_path / "first").splitlines() == expected
    result = run_program(BLOB, "run", *later, "--from", tmp_path / "first", "--nodes", 3, "--keep-last", 1,
                         "--data-dir", tmp_path / "second")
    assert result.stdout.splitlines()[-1] == expected[-1]
    assert {1.5, 2} <= set(list_saved_times(tmp_path / "second"))


def test_marks_survive_the_loss_of_two_nodes(processes, tmp_path):
    options = [*MESH, "--set", "time.stop_time=6", "--set", "time.output_interval=0.25", "--set", "time.max_dt=0.02",
               "--steps", 100000, "--commit-interval", 50]
    run = processes.start_process(BLOB, "run", *options, "--nodes", 5, "--keep-last", 1, "--data-dir", tmp_path / "run")
    run.wait_for_lines(2)
    for node in json.loads((tmp_path / "run" / "cluster.json").read_text())["nodes"][:2]:
        os.kill(node["pid"], signal.SIGKILL)
    assert run.wait_for_exit() == compute_lines(*options).splitlines()
    assert {index / 4 for index in range(1, 25)} <= set(list_saved_times(tmp_path / "run"))


def test_reference_exports_the_kept_steps(tmp_path):
    compute_lines(*SCHEDULE, *SPARSE_COMMITS, "--export-kept", "--output", tmp_path / "{step}.raw")
    assert len(list(tmp_path.glob("*.raw"))) == 4
    result = run_program(BLOB, "reference", *SCHEDULE, *SPARSE_COMMITS, "--export-step", 70, "--output",
                         tmp_path / "late", expected_code=1)
    assert "--export-step 70 is after the end_run of step" in result.stderr

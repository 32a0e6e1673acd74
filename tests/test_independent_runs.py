"""The operator's commands do not confuse two independent runs of one input, whose run keys are equal."""

import shutil

import pytest

from cluster_harness import run_nudge
from test_settings import list_verified_steps, run_to_step


@pytest.mark.parametrize("is_path_reused", [False, True])
def test_prune_refuses_the_archive_of_an_independent_run(tmp_path, is_path_reused):
    other_archive = tmp_path / "other-archive"
    archive = other_archive if is_path_reused else tmp_path / "archive"
    run_to_step(tmp_path / "run", 20, "--archive", archive, "--keep-last", 1, "--keep-every", 10)
    if is_path_reused:
        shutil.move(archive, tmp_path / "moved-archive")
    run_to_step(tmp_path / "other-run", 15, "--archive", other_archive, "--keep-last", 1, "--keep-every", 5)
    result = run_nudge("prune", "--data-dir", tmp_path / "run", "--archive", other_archive, expected_code=1)
    assert "another run" in result.stderr
    assert list_verified_steps("--archive", other_archive) == [5, 10, 15]


def test_prune_accepts_an_archive_that_the_run_has_taken_over(tmp_path):
    archive = tmp_path / "archive"
    run_to_step(tmp_path / "former-run", 10, "--archive", archive, "--keep-last", 1, "--keep-every", 5)
    run_to_step(tmp_path / "run", 12, "--keep-last", 1)
    run_to_step(tmp_path / "run", 20, "--archive", archive, "--keep-every", 5)
    run_nudge("prune", "--data-dir", tmp_path / "run", "--archive", archive, "--keep-every", 10)
    assert list_verified_steps("--archive", archive) == [10, 20]


def test_recover_refuses_the_directories_of_two_runs(tmp_path):
    directories = [tmp_path / "run", tmp_path / "other-run"]
    for directory, step in zip(directories, [6, 3]):
        run_to_step(directory, step)
    labels = {path: path.read_bytes() for path in tmp_path.glob("*/*/control.id")}
    assert "another run" in run_nudge("recover", "--data-dir", *directories, expected_code=1).stderr
    assert {path: path.read_bytes() for path in labels} == labels

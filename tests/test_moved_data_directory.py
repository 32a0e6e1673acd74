"""A data directory is moved aside, and another run then uses the path of its archive."""

import shutil

import pytest

from cluster_harness import SMALL_WORKLOAD, export_reference, export_step, run_nudge


def run_with_archive(directory, archive, step_count, keep_every):
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--workers", 1, "--data-dir", directory, "--archive", archive,
              "--steps", step_count, "--keep-last", 1, "--keep-every", keep_every)


@pytest.mark.parametrize("is_path_reused", [False, True])
def test_moved_directory_is_read_with_its_damaged_inner_archive(data_directory, tmp_path, is_path_reused):
    run_with_archive(data_directory, data_directory / "archive", 12, 5)
    moved = data_directory.rename(tmp_path / "moved")
    if is_path_reused:
        run_with_archive(data_directory, data_directory / "archive", 9, 4)
    (moved / "archive" / "step-0000000012.manifest").unlink()
    assert "step 12" in run_nudge("verify", "--data-dir", moved, expected_code=1).stderr
    assert (export_step(5, tmp_path / "step", "--data-dir", moved)
            == export_reference(SMALL_WORKLOAD, 3, 5, tmp_path / "reference"))


@pytest.mark.parametrize("is_path_reused", [False, True])
def test_list_steps_omits_the_steps_of_another_run(data_directory, tmp_path, is_path_reused):
    archive = tmp_path / "archive"
    run_with_archive(data_directory, archive, 12, 5)
    shutil.move(archive, tmp_path / "moved")
    if is_path_reused:
        run_with_archive(tmp_path / "other", archive, 14, 4)
    lines = run_nudge("list-steps", "--data-dir", data_directory).stdout.splitlines()
    assert [int(line.split()[0]) for line in lines] == [5, 10, 12]

"""The steps of a backup, and the outputs of an earlier release, must not count as pruned."""

import shutil
import tarfile

import pytest

from cluster_harness import SMALL_WORKLOAD, export_reference, export_step, run_nudge
from test_settings import run_to_step
from test_stored_formats import STORED_RUN_DIRECTORY


@pytest.mark.parametrize("name", ["campaign", "archive"])
def test_backup_is_read_with_the_archive_that_it_contains(data_directory, tmp_path, name):
    archive = tmp_path / "campaign"
    run_to_step(data_directory, 20, "--archive", archive, "--keep-last", 1, "--keep-every", 5)
    backup = shutil.copytree(data_directory, tmp_path / "backup")
    shutil.copytree(archive, backup / name)
    run_nudge("prune", "--data-dir", data_directory, "--archive", archive, "--keep-every", 0)
    assert (export_step(5, tmp_path / "step", "--data-dir", backup)
            == export_reference(SMALL_WORKLOAD, 3, 5, tmp_path / "reference"))
    shutil.rmtree(backup / name / "step-0000000010")
    assert "step 10" in run_nudge("verify", "--data-dir", backup, expected_code=1).stderr


@pytest.mark.parametrize("is_pruned", [False, True])
def test_lost_output_of_an_earlier_release_is_reported(tmp_path, is_pruned):
    """Two jobs of `blob`, release 0.2, have ended at the steps 7 and 12, and have kept the steps 5 and 10."""
    with tarfile.open(STORED_RUN_DIRECTORY / "marked-steps-of-two-jobs.tar.xz") as tar_file:
        tar_file.extractall(tmp_path)
    archive = tmp_path / "archive"
    if is_pruned:
        run_nudge("prune", "--archive", archive)
    assert "step 5: 1 copies" in run_nudge("verify", "--archive", archive).stdout
    shutil.rmtree(archive / "step-0000000005")
    assert "step 5" in run_nudge("verify", "--archive", archive, expected_code=1).stderr

"""Readers use the run's current archive, although a former one remains inside the data directory."""

import shutil

import pytest

from cluster_harness import SMALL_WORKLOAD, export_reference, export_step
from test_settings import run_to_step


@pytest.mark.parametrize("name", ["other", "archive"])
def test_export_ignores_a_former_inner_archive_of_the_same_name(data_directory, tmp_path, name):
    run_to_step(data_directory, 6, "--archive", data_directory / "archive", "--keep-last", 1, "--keep-every", 5)
    shutil.copytree(data_directory / "archive", tmp_path / name)
    run_to_step(data_directory, 18, "--archive", tmp_path / name)
    exported = export_step(10, tmp_path / "exported", "--data-dir", data_directory)
    assert exported == export_reference(SMALL_WORKLOAD, 3, 10, tmp_path / "reference")

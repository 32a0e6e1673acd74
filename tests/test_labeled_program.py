"""Exports keep the labels of a field, and a resume checks the file that holds one."""

import shutil

import numpy as np
import pytest
import xarray

from cluster_harness import BINARY_DIRECTORY, run_program

PROGRAM = BINARY_DIRECTORY / "labeled_application"


@pytest.mark.parametrize("level", [1, 0])
def test_export_of_a_coarser_level_keeps_labels(tmp_path, level):
    run_program(PROGRAM, "reference", "--steps", 2, "--export-step", 2, "--format", "netcdf", "--level", level,
                "--output", tmp_path / "step.nc")
    assert np.unique(xarray.load_dataset(tmp_path / "step.nc")["region"]).tolist() == [1, 5]


@pytest.mark.parametrize("file_name", ["g175060.03000", "175060.03000"])
def test_resume_refuses_a_changed_file_whatever_its_name_is(tmp_path, file_name):
    arguments = ["--chdir", tmp_path, PROGRAM, "run", "--set", f"grid={file_name}", "--nodes", 3, "--data-dir", "data"]
    (tmp_path / file_name).write_text("5\n")
    run_program(shutil.which("env"), *arguments, "--steps", 3)
    (tmp_path / file_name).write_text("7\n")
    result = run_program(shutil.which("env"), *arguments, "--steps", 6, expected_code=1)
    assert f"the file {file_name} of input.grid" in result.stderr

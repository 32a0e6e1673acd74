"""--from with an import in the input."""

import h5py
import numpy as np
import pytest

from cluster_harness import BINARY_DIRECTORY, run_program
import nudge

PROGRAM = BINARY_DIRECTORY / "import_application"


def write_arrays(path, value):
    with h5py.File(path, "w") as file:
        for name in ["density", "momentum_0", "momentum_1", "neutrals"]:
            file[name] = np.full((16, 16), value)
        file["time"] = 100.0
    return f"--set=import.path={path}"


def run_cluster(directory, step_count, *options, expected_code=0):
    return run_program(PROGRAM, "run", "--nodes", 3, "--workers", 1, "--data-dir", directory, "--steps", step_count,
                       "--set=fill=1", *options, expected_code=expected_code)


@pytest.mark.parametrize("is_imported", [True, False])
def test_only_a_new_field_is_imported(tmp_path, is_imported):
    run_cluster(tmp_path / "source", 2)
    options = [write_arrays(tmp_path / "input.h5", 5.0)]
    if not is_imported:
        (tmp_path / "input.h5").unlink()
        options.append('--set=import.variables.neutrals=""')
    run_cluster(tmp_path / "data", 3, "--from", tmp_path / "source", "--set=has_neutrals=true", *options)
    for patch in nudge.Client(tmp_path / "data", program=PROGRAM).read_mesh_patches(3):
        assert (patch.fields["neutrals"] == (5 if is_imported else 0)).all() and (patch.fields["density"] == 1).all()
        assert patch.scalars["time"] == 3


def test_setup_steps_continue_only_with_the_file_of_the_source(tmp_path):
    options = ["--set=max_level=2", write_arrays(tmp_path / "input.h5", 5.0)]
    run_cluster(tmp_path / "source", 1, *options)
    command = [PROGRAM, "reference", "--set=fill=1", *options]
    assert run_program(*command, "--from", tmp_path / "source").stdout == run_program(*command).stdout
    write_arrays(tmp_path / "input.h5", 6.0)
    assert "fingerprint" in run_program(*command, "--from", tmp_path / "source", expected_code=1).stderr


@pytest.mark.parametrize("source_step", [2, 5])
def test_lagged_reductions_carry_over_into_a_run_with_setup_steps(tmp_path, source_step):
    program = BINARY_DIRECTORY / "changing_application"
    run_program(program, "run", "--nodes", 3, "--data-dir", tmp_path / "source", "--steps", source_step)
    command = [program, "reference", "--steps", 8]
    continued = run_program(*command, "--from", tmp_path / "source", "--set=refine_initial_state=true")
    assert continued.stdout == run_program(*command).stdout

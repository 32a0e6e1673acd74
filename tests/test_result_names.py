"""Results that are absent, that have colliding names, or that the program's own output surrounds."""

import numpy as np
import pytest
import yt

from cluster_harness import BINARY_DIRECTORY, run_program
import nudge

PROGRAM = BINARY_DIRECTORY / "results_application"


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run") / "cluster"
    run_program(PROGRAM, "run", "--nodes", 3, "--steps", 6, "--data-dir", directory)
    return directory


def test_skipped_reduction_is_nan(run_directory):
    series = nudge.Client(run_directory, program=PROGRAM).read_series()
    np.testing.assert_array_equal(series["mass"], [np.nan, np.nan, 4, np.nan, np.nan, 4])
    assert np.isnan(series["rejected"]).all()


def test_every_range_of_steps_has_the_same_columns(run_directory):
    for first, last in (1, 1), (4, 5), (1, 6), (7, 8):
        lines = run_program(PROGRAM, "series", "--data-dir", run_directory, "--from", first, "--to", last).stdout
        assert lines.splitlines()[0] == "step,B,B[0],B[1],B_[1],mass,rejected,B__[0],B__[1]"


def test_read_series_keeps_every_column(run_directory):
    series = nudge.Client(run_directory, program=PROGRAM).read_series(first_step=6)
    assert {name: values[0].tolist() for name, values in series.items() if name != "rejected"} == {
        "step": 6, "B": 5, "B[0]": 3, "B[1]": 4, "B_[1]": 6, "mass": 4, "B__": [4, 0]}


@pytest.mark.parametrize("command", [["watch"], ["series"], ["list-steps"], ["status", "--json"], ["verify"]])
def test_output_of_main_goes_to_stderr(run_directory, command):
    result = run_program(PROGRAM, *command, "--data-dir", run_directory)
    assert result.stdout == run_program("nudge", *command, "--data-dir", run_directory).stdout
    assert "A banner" in result.stderr and "A farewell" in result.stderr


def test_python_client_ignores_flushed_output_of_main(run_directory, monkeypatch):
    monkeypatch.setenv("NUDGE_TEST_FLUSH", "1")
    client = nudge.Client(run_directory, program=PROGRAM)
    assert [committed.step for committed in client.watch_steps()] == list(range(1, 7))
    assert len(list(client.read_mesh_patches(0))) == 4 and client.get_status()["committed_step"] == 6


def test_particle_attributes_have_distinct_names_in_a_plotfile(run_directory, tmp_path):
    run_program(PROGRAM, "export", "--data-dir", run_directory, "--step=3", "--format=plotfile", "--output",
                tmp_path / "plot")
    data = yt.load(str(tmp_path / "plot")).all_data()
    for name, value in {"v_0": 3, "v_1": 4, "v_0_": 5, "cpu_": 6, "position_x_": 7, "cpu": 0}.items():
        assert data["ions", f"particle_{name}"].tolist() == [value] * 4


def test_override_outside_the_configuration_is_part_of_the_run_identity(tmp_path):
    (tmp_path / "input.toml").write_text("recorded = 1\n")
    command = [PROGRAM, "run", "--nodes", 3, "--data-dir", tmp_path / "run"]
    run_program(*command, "--steps=1", "--set=unrecorded=2", "--set=recorded=1")
    for overrides in [], ["--set=unrecorded=3"]:
        result = run_program(*command, "--steps=2", "--set=recorded=1", *overrides, expected_code=1)
        assert "--set unrecorded is '2' in the run" in result.stderr
    run_program(*command, "--steps=2", "--set=unrecorded=2", tmp_path / "input.toml")

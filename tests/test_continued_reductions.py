"""--from with a reduction whose operator or size has changed."""

import pytest

from cluster_harness import BINARY_DIRECTORY, run_program

PROGRAM = BINARY_DIRECTORY / "changing_application"


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    run_program(PROGRAM, "run", "--nodes", 3, "--data-dir", directory, "--steps", 5, "--set=mass_size=3")
    return directory


def test_lagged_reduction_with_another_operator_is_refused(source):
    result = run_program(PROGRAM, "reference", "--from", source, "--steps", 8, "--set=is_mass_a_minimum=true",
                         expected_code=1)
    assert "the operator of the lagged reduction 'mass' is sum there and min here" in result.stderr


@pytest.mark.parametrize("size, columns", [(1, "mass"), (4, "mass[0],mass[1],mass[2],mass[3]")])
def test_series_has_the_columns_of_the_new_size_in_every_range(source, tmp_path, size, columns):
    result = run_program(PROGRAM, "run", "--nodes", 3, "--data-dir", tmp_path, "--from", source, "--steps", 8,
                         f"--set=mass_size={size}")
    assert result.stdout == run_program(PROGRAM, "reference", "--steps", 8).stdout
    for first_step in (1, 6):
        series = run_program(PROGRAM, "series", "--data-dir", tmp_path, "--from", first_step).stdout
        assert series.splitlines()[0] == f"step,time,{columns}" and "nan" not in series.splitlines()[-1]

"""The core API declares no size for a reduction, so `series` takes it from the requested steps."""

from pathlib import Path

import pytest

from cluster_harness import run_program

PROGRAM = "random_application"
STEP_COUNT = 12


@pytest.mark.xfail(strict=True, raises=KeyError, reason="a range in which a result has one element omits the index")
def test_column_name_does_not_depend_on_the_range_of_steps(data_directory: Path, tmp_path: Path) -> None:
    workload = tmp_path / "seed.txt"
    workload.write_text("3")
    run_program(PROGRAM, "run", workload, "--steps", STEP_COUNT, "--cost-scale", 0, "--nodes", 3, "--data-dir",
                data_directory)

    def read_rows(*options: object) -> list[dict[str, str]]:
        header, *lines = run_program(PROGRAM, "series", "--data-dir", data_directory, *options).stdout.splitlines()
        return [dict(zip(header.split(","), line.split(","))) for line in lines]

    for step, expected_row in enumerate(read_rows(), 1):
        [row] = read_rows("--from", step, "--to", step)
        assert row == {name: expected_row[name] for name in row}

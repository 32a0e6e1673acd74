"""With --commit-interval, `reference` writes the same steps as the clients of a run, and all steps before a failure."""

import pytest

from cluster_harness import BINARY_DIRECTORY, run_program
from test_simulated_time import BLOB, SCHEDULE

CHANGING_APPLICATION = BINARY_DIRECTORY / "changing_application"


@pytest.mark.parametrize("commit_interval", [1, 100])
def test_reference_exports_a_kept_step_by_its_number(tmp_path, commit_interval):
    options = [*SCHEDULE, "--steps", 1000, "--commit-interval", commit_interval]
    run_program(BLOB, "reference", *options, "--export-kept", "--output", tmp_path / "{step}.raw")
    kept_path = min(tmp_path.glob("*.raw"))
    run_program(BLOB, "reference", *options, "--export-step", kept_path.stem, "--output", tmp_path / "numbered")
    assert (tmp_path / "numbered").read_bytes() == kept_path.read_bytes()


@pytest.mark.parametrize("commit_interval", [1, 100])
def test_series_of_a_failed_reference_has_the_steps_after_the_last_commit(tmp_path, commit_interval):
    result = run_program(CHANGING_APPLICATION, "reference", "--set", "rate=1e25", "--commit-interval", commit_interval,
                         "--series", tmp_path / "series.csv", expected_code=1)
    assert "in step 13" in result.stderr
    rows = (tmp_path / "series.csv").read_text().splitlines()[1:]
    assert [int(row.split(",")[0]) for row in rows] == list(range(1, 13))

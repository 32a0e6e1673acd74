"""The run's command repairs what `verify` says that it repairs."""

import pytest

from cluster_harness import SMALL_WORKLOAD, run_nudge

FINAL_STEP = 6


@pytest.mark.parametrize("step", [FINAL_STEP, 4])
def test_finished_run_rewrites_a_corrupt_archived_step_from_the_nodes(step, data_directory, tmp_path):
    location = ["--data-dir", data_directory, "--archive", tmp_path / "archive"]
    command = ["run", SMALL_WORKLOAD, "--nodes", 3, *location, "--keep-last", 5, "--keep-every", 2, "--steps",
               FINAL_STEP, "--cost-scale", 0]
    run_nudge(*command)
    part = max(tmp_path.glob(f"archive/step-{step:010}/*.segment"), key=lambda path: path.stat().st_size)
    content = bytearray(part.read_bytes())
    content[3000] ^= 0xFF
    part.write_bytes(content)
    assert "its command does so at once" in run_nudge("verify", *location, expected_code=1).stderr
    run_nudge(*command)
    run_nudge("verify", *location)

"""`archive --check` decides whether the nodes' copies may be deleted, so it must notice a damaged archived step."""

import os
import shutil

import pytest

from cluster_harness import EXIT_RESUMABLE, SMALL_WORKLOAD, run_nudge


@pytest.mark.parametrize("damage", ["missing_parts", "truncated_manifest"])
def test_damaged_archived_step_is_named_and_written_again(damage, data_directory, tmp_path):
    archive = tmp_path / "archive"
    location = ["--data-dir", data_directory, "--archive", archive]
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 12, "--keep-last", 2, "--keep-every", 4, *location)
    run_nudge("archive", "--check", *location)

    if damage == "missing_parts":
        shutil.rmtree(archive / "step-0000000012")
    else:
        os.truncate(archive / "step-0000000012.manifest", 100)
    assert "step 12" in run_nudge("archive", "--check", *location, expected_code=EXIT_RESUMABLE).stdout
    run_nudge("archive", *location)
    run_nudge("verify", "--archive", archive)

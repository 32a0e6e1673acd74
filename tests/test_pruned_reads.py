"""A step that is deleted during a read is reported as dropped, and not as lost."""

import subprocess
from pathlib import Path

import pytest

from cluster_harness import NUDGE, TIMEOUT_S, run_nudge
from test_client_links import write_payload_workload


@pytest.mark.parametrize("option", ["--data-dir", "--archive"])
def test_stored_step_is_pruned_during_a_read(data_directory: Path, tmp_path: Path, option: str) -> None:
    location = ["--data-dir", str(data_directory), "--archive", str(tmp_path / "archive")]
    run_nudge("run", write_payload_workload(tmp_path, 16, 128), "--nodes", 3, "--scale", 1, "--steps", 3,
              "--keep-every", 1, *location)
    arguments = ["export", option, location[location.index(option) + 1], "--step=1", "--output=/dev/stdout"]
    with subprocess.Popen([NUDGE, *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0) as export:
        assert export.stdout and export.stdout.read(1)
        run_nudge("prune", *location, "--keep-last", 1, "--keep-every", 3)
        error = export.communicate(timeout=TIMEOUT_S)[1].decode()
    assert error == run_nudge(*arguments, expected_code=1).stderr

"""A `prune` during a read is not reported as a loss."""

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


def test_kept_step_is_compacted_during_a_read(data_directory: Path, tmp_path: Path) -> None:
    location = ["--data-dir", str(data_directory)]
    run_nudge("run", write_payload_workload(tmp_path, 16, 128), "--nodes", 3, "--scale", 1, "--steps", 3, *location)
    argv = [str(NUDGE), "export", *location, "--step=2", "--output=/dev/stdout"]
    expected = subprocess.run(argv, capture_output=True, check=True, timeout=TIMEOUT_S).stdout
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0) as export:
        assert export.stdout and export.stdout.read(1)
        run_nudge("prune", *location, "--keep-last", 1, "--keep-every", 2)
        output, error = export.communicate(timeout=TIMEOUT_S)
    assert export.returncode == 0, error.decode()
    assert output == expected[1:]


def test_verify_during_a_prune_reports_no_damage(data_directory: Path, tmp_path: Path) -> None:
    """A full pipe suspends `verify` before its last steps, while `prune` deletes and compacts their files."""
    location = ["--data-dir", str(data_directory), "--archive", str(tmp_path / "archive")]
    run_nudge("run", write_payload_workload(tmp_path, 3, 1), "--nodes", 3, "--scale", 1, "--cost-scale", 0,
              "--steps", 700, "--keep-last", 700, "--keep-every", 50, *location)
    with subprocess.Popen([NUDGE, "verify", *location], stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0,
                          pipesize=4096) as verify:
        assert verify.stdout and verify.stdout.read(1)
        run_nudge("prune", *location, "--keep-last", 1, "--keep-every", 100)
        output, error = verify.communicate(timeout=TIMEOUT_S)
    assert verify.returncode == 0, error.decode()
    assert b"corrupt" not in output and b"expected" not in output
    assert b"step 600: 3 copies on nodes\nstep 600: 1 copies in the archive\n" in output

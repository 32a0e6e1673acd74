"""`reference --export-step` writes every step that the run commits."""

import pytest

from cluster_harness import run_program


@pytest.mark.xfail(reason="only multiples of --commit-interval and the final step are accepted", strict=True)
def test_export_step_accepts_a_kept_step_between_commits(tmp_path):
    arguments = ["run_ahead_application", "reference", "--cost-scale", 0, "--commit-interval", 8]
    lines = run_program(*arguments, "--export-kept", "--output", tmp_path / "kept-{step}.raw").stdout.splitlines()
    assert [line.split()[1] for line in lines] == ["2", "8"]
    run_program(*arguments, "--export-step", 2, "--output", tmp_path / "step.raw")
    assert (tmp_path / "step.raw").read_bytes() == (tmp_path / "kept-000002.raw").read_bytes()

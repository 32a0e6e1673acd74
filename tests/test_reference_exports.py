"""`reference --export-step` writes every step that the run commits."""

from cluster_harness import run_program


def test_export_step_accepts_a_kept_step_between_commits(tmp_path):
    arguments = ["run_ahead_application", "reference", "--cost-scale", 0, "--commit-interval", 8]
    lines = run_program(*arguments, "--export-kept", "--output", tmp_path / "kept-{step}.raw").stdout.splitlines()
    assert [line.split()[1] for line in lines] == ["2", "8"]
    run_program(*arguments, "--export-step", 2, "--output", tmp_path / "step.raw")
    assert (tmp_path / "step.raw").read_bytes() == (tmp_path / "kept-000002.raw").read_bytes()


def test_export_step_refuses_a_step_that_is_not_committed(tmp_path):
    result = run_program("run_ahead_application", "reference", "--cost-scale", 0, "--commit-interval", 8,
                         "--export-step", 3, "--output", tmp_path / "step.raw", expected_code=1)
    assert "--export-step 3 is not a committed step" in result.stderr and len(result.stdout.splitlines()) == 1

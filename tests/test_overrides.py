"""--set, and the outputs of `reference` that a parameter scan needs."""

import pytest

from cluster_harness import BINARY_DIRECTORY, NUDGE, SMALL_WORKLOAD, run_nudge, run_program
import nudge

PROGRAM = BINARY_DIRECTORY / "changing_application"


def test_an_override_equals_an_edited_input(tmp_path):
    (tmp_path / "base.toml").write_text("rate = 0.25\nmax_level = 1\n")
    (tmp_path / "edited.toml").write_text("rate = 0.5\nmax_level = 1\nis_extended = true\n")
    overrides = ["--set", "rate=5e-1", "--set=is_extended=true", tmp_path / "base.toml", "--steps", 4]
    expected = run_program(PROGRAM, "reference", tmp_path / "edited.toml", "--steps", 4).stdout
    assert expected != run_program(PROGRAM, "reference", tmp_path / "base.toml", "--steps", 4).stdout
    assert run_program(PROGRAM, "reference", *overrides).stdout == expected
    assert run_program(PROGRAM, "simulate", *overrides, "--nodes", 3).stdout == expected
    assert run_program(PROGRAM, "run", *overrides, "--nodes", 3, "--data-dir", tmp_path / "run").stdout == expected

    resume = ["--steps", 5, "--data-dir", tmp_path / "run"]
    refusal = run_program(PROGRAM, "run", tmp_path / "base.toml", *resume, expected_code=1)
    assert "cannot resume the stored run" in refusal.stderr
    run_program(PROGRAM, "run", tmp_path / "edited.toml", *resume)
    client = nudge.Client(tmp_path / "run", program=PROGRAM, workload=tmp_path / "base.toml",
                          overrides={"rate": 0.5, "is_extended": True})
    assert "tracer" in next(client.read_mesh_patches(0)).fields


def test_the_stencil_takes_overrides_of_tables_and_flares(tmp_path):
    text = SMALL_WORKLOAD.read_text().replace("speed = 0.3", "speed = 0.9").replace("count = 12", "count = 5")
    (tmp_path / "edited.toml").write_text(text.replace("seed = 11", "seed = 3") + "[payload]\nsize_kib = 2\n")
    overrides = ["--set", "flares[0].speed=0.9", "--set", "steps.count=5", "--set", "seed=3", "--set",
                 "payload.size_kib=2"]
    assert run_nudge("reference", SMALL_WORKLOAD, *overrides).stdout == run_nudge(
        "reference", tmp_path / "edited.toml").stdout


@pytest.mark.parametrize("program, assignment, expected_code, message", [
    (PROGRAM, "rat=1", 1, "--set rat=1: unknown key rat; the keys are component_count,"),
    (PROGRAM, "rate=fast", 1, "--set rate=fast: rate must be a number"),
    (PROGRAM, "rate=1 # comment", 1, "rate must be a number"),
    (PROGRAM, "rate=1\nmax_level=0", 1, "rate must be a number"),
    (PROGRAM, "rate=", 1, "rate must be a number"),
    (PROGRAM, "patch_cells=4.5", 1, "patch_cells must be an integer"),
    (PROGRAM, "rate", 2, "rate is not KEY=VALUE"),
    (NUDGE, "mesh.patch_cells=7", 1, "--set: mesh.patch_cells is 7; allowed: an even integer"),
    (NUDGE, "flares[1].speed=1", 1, "unknown key flares[1].speed"),
    (NUDGE, "mesh=1", 1, "unknown key mesh;"),
])
def test_a_bad_override_is_refused_before_anything_is_written(tmp_path, program, assignment, expected_code, message):
    workload = [SMALL_WORKLOAD] if program == NUDGE else []
    result = run_program(program, "run", *workload, "--set", assignment, "--nodes", 3, "--data-dir", tmp_path / "run",
                         expected_code=expected_code)
    assert message in result.stderr
    assert list(tmp_path.rglob("*.segment")) == []


def test_a_repeated_key_is_refused():
    assert "rate is given twice" in run_program(PROGRAM, "reference", "--set", "rate=1", "--set", "rate=2",
                                                expected_code=2).stderr


def test_a_program_that_reads_no_overrides_refuses_them():
    result = run_program(BINARY_DIRECTORY / "enum_application", "reference", "--set", "rate=1", expected_code=1)
    assert "this program reads no input with nudge::Parameters or find_input_override" in result.stderr


def test_reference_writes_the_series_and_steps_of_a_run(tmp_path):
    options = ["--set", "is_extended=true", "--steps", 9, "--commit-interval", 2]
    run_program(PROGRAM, "run", *options, "--nodes", 3, "--data-dir", tmp_path / "run")
    run_program(PROGRAM, "reference", *options, "--series", tmp_path / "series.csv", "--export-every", 4,
                "--export-step", "0,9", "--output", tmp_path / "{step}.raw")
    assert (tmp_path / "series.csv").read_text() == run_nudge("series", "--data-dir", tmp_path / "run").stdout
    assert sorted(path.stem for path in tmp_path.glob("*.raw")) == ["000000", "000004", "000008", "000009"]
    for step in (4, 8, 9):
        run_nudge("export", "--data-dir", tmp_path / "run", "--step", step, "--output", tmp_path / "expected")
        assert (tmp_path / f"{step:06}.raw").read_bytes() == (tmp_path / "expected").read_bytes()


@pytest.mark.parametrize("options, expected_code, message", [
    (["--export-step", "1,2", "--output", "step.raw"], 2, "put {step} in it"),
    (["--output", "step.raw"], 2, "--output requires --export-step or --export-every"),
    (["--export-every", 3, "--commit-interval", 2, "--output", "{step}"], 1, "not a multiple of --commit-interval"),
    (["--export-every", 30, "--output", "{step}"], 1, "selects no step"),
    (["--series", "missing/series.csv"], 1, "cannot write missing/series.csv"),
])
def test_reference_refuses_outputs_before_it_computes(tmp_path, monkeypatch, options, expected_code, message):
    monkeypatch.chdir(tmp_path)
    result = run_program(PROGRAM, "reference", "--steps", 6, *options, expected_code=expected_code)
    assert message in result.stderr and result.stdout == ""
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("failure", ["exception", "abort", "exit", "bad_alloc"])
def test_reference_writes_the_series_before_a_failed_step(tmp_path, monkeypatch, failure):
    monkeypatch.setenv("NUDGE_TEST_FAILURE", failure)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    run_program("crashing_application", "reference", "--series", tmp_path / "series.csv", expected_code=1)
    assert (tmp_path / "series.csv").read_text() == "step\n1\n2\n3\n"

"""`export --recompute`: steps that retention dropped, that were never stored, or that are damaged."""

import shutil

import numpy as np
import pytest

from cluster_harness import BINARY_DIRECTORY, NUDGE, SMALL_WORKLOAD, export_reference, run_nudge, run_program
import nudge

PROGRAM = BINARY_DIRECTORY / "changing_application"
OVERRIDES = ["--set", "is_extended=true"]


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    """Saves the steps 9, 18 and 20, and commits every third."""
    directory = tmp_path_factory.mktemp("run")
    run_program(PROGRAM, "run", *OVERRIDES, "--nodes", 4, "--steps", 20, "--commit-interval", 3, "--keep-last", 1,
                "--keep-every", 9, "--data-dir", directory / "cluster", "--archive", directory / "archive")
    run_program(PROGRAM, "reference", *OVERRIDES, "--steps", 20, "--export-every", 1, "--output", directory / "{step}")
    return directory


def recompute_step(source, step, output_path, *options, expected_code=0):
    return run_program(PROGRAM, "export", "--data-dir", source, "--step", step, "--recompute", "--output", output_path,
                       *options, expected_code=expected_code)


@pytest.mark.parametrize("location", ["cluster", "archive"])
def test_every_step_equals_the_reference(run_directory, tmp_path, location):
    for step in range(1, 21):
        result = recompute_step(run_directory / location, step, tmp_path / "step", *OVERRIDES, "--threads", 2)
        assert (tmp_path / "step").read_bytes() == (run_directory / f"{step:06}").read_bytes(), step
        assert result.stderr == ""


@pytest.mark.parametrize("step", [18, 19])
def test_a_damaged_step_is_replaced_by_an_earlier_one(run_directory, tmp_path, step):
    shutil.copytree(run_directory / "archive", tmp_path / "archive")
    parts = [path for path in (tmp_path / "archive").rglob("*.segment") if path.parent.name.endswith("18")]
    assert parts
    for path in parts:
        path.write_bytes(path.read_bytes().replace(b"payload\0", b"PAYLOAD\0"))
    result = recompute_step(tmp_path / "archive", step, tmp_path / "step", *OVERRIDES)
    assert "warning: " in result.stderr and "step 18" in result.stderr
    assert (tmp_path / "step").read_bytes() == (run_directory / f"{step:06}").read_bytes()


def test_another_input_or_program_and_a_future_step_are_refused(run_directory, tmp_path):
    source = run_directory / "archive"
    error = recompute_step(source, 5, tmp_path / "step", *OVERRIDES, "--set", "rate=0.5", expected_code=1).stderr
    assert "--recompute needs the run's own program" in error and "input.rate" in error and "0.25" in error
    error = run_nudge("export", "--data-dir", source, "--step", 5, "--recompute", "--workload", SMALL_WORKLOAD,
                      "--output", tmp_path / "step", expected_code=1).stderr
    assert "build id" in error
    error = recompute_step(source, 21, tmp_path / "step", *OVERRIDES, expected_code=1).stderr
    assert "no commit at or after it" in error
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("step", [4, 6])
def test_a_result_that_differs_from_the_commit_is_not_written(run_directory, tmp_path, monkeypatch, step):
    monkeypatch.setenv("CHANGING_APPLICATION_SOURCE", "1e-3")
    error = recompute_step(run_directory / "archive", step, tmp_path / "step", *OVERRIDES, expected_code=1).stderr
    assert "step 3" in error and "digest" in error
    assert list(tmp_path.iterdir()) == []


def test_a_continued_run_is_recomputed_from_its_origin(run_directory, tmp_path):
    shutil.copytree(run_directory / "archive", tmp_path / "source")
    options = ["--from", tmp_path / "source", "--steps", 26]
    run_program(PROGRAM, "run", *options, "--nodes", 3, "--keep-last", 1, "--data-dir", tmp_path / "run")
    run_program(PROGRAM, "reference", *options, "--export-step", 22, "--output", tmp_path / "expected")
    recompute_step(tmp_path / "run", 22, tmp_path / "step")
    assert (tmp_path / "step").read_bytes() == (tmp_path / "expected").read_bytes()
    assert "export it from there" in recompute_step(tmp_path / "run", 20, tmp_path / "step", expected_code=1).stderr
    shutil.rmtree(tmp_path / "source")
    assert "its origin, step 20 of" in recompute_step(tmp_path / "run", 22, tmp_path / "step", expected_code=1).stderr


def test_python_recomputes_a_selection(run_directory):
    client = nudge.Client(run_directory / "cluster", program=PROGRAM, overrides={"is_extended": True})
    with pytest.raises(nudge.NudgeError, match="retention"):
        list(client.read_patches(12))
    with open(run_directory / "000012", "rb") as file:
        layout = client.mesh_layout
        expected = [layout.decode_patch(patch) for patch in nudge.read_raw_export(file)]
    patches = list(client.read_mesh_patches(12, level=2, fields="tracer", recompute=True))
    assert patches and np.array_equal([patch.fields["tracer"] for patch in patches],
                                      [patch.fields["tracer"] for patch in expected if patch.level == 2])


def test_a_running_cluster_serves_a_recomputation(start_cluster, data_directory, tmp_path):
    cluster = start_cluster(4, "--keep-last", 2, "--keep-every", 4)
    cluster.run.wait_for_lines(12)
    run_program(NUDGE, "export", "--connect", cluster.nodes[0]["address"], "--secret-file", data_directory / "secret",
                "--step", 6, "--recompute", "--workload", SMALL_WORKLOAD, "--output", tmp_path / "step")
    assert (tmp_path / "step").read_bytes() == export_reference(SMALL_WORKLOAD, 3, 6, tmp_path / "expected")


def recompute_on_cluster(source, step, directory, *options, expected_code=0):
    return run_program(PROGRAM, "run", *OVERRIDES, "--nodes", 5, "--from", source, "--recompute", step,
                       "--data-dir", directory / "cluster", "--archive", directory / "archive", *options,
                       expected_code=expected_code)


@pytest.mark.parametrize(("location", "step", "expected_steps"), [
    ("archive", 6, [3, 6]), ("cluster", 4, [1, 2, 3, 4, 5, 6]), ("archive", 11, [3, 6, 9, 11, 12]),
    ("archive", 20, [3, 6, 9, 12, 15, 18, 20])])
def test_cluster_recomputes_a_step(run_directory, tmp_path, location, step, expected_steps):
    result = recompute_on_cluster(run_directory / location, step, tmp_path)
    assert [int(line.split()[1]) for line in result.stdout.splitlines() if line.startswith("step")] == expected_steps
    run_program(PROGRAM, "export", "--archive", tmp_path / "archive", "--step", step, "--output", tmp_path / "step")
    assert (tmp_path / "step").read_bytes() == (run_directory / f"{step:06}").read_bytes()


@pytest.mark.parametrize(("step", "options", "expected_message"), [
    (11, ["--set", "rate=0.5"], "input.rate"),
    (21, [], "no commit at or after it"),
    (11, ["--steps", 15], "--recompute 11 needs --steps 12"),
    (9, ["--from-step", 9], "--from-step 9 is not before --recompute 9")])
def test_cluster_refuses_another_recomputation(run_directory, tmp_path, step, options, expected_message):
    result = recompute_on_cluster(run_directory / "archive", step, tmp_path, *options, expected_code=1)
    assert expected_message in result.stderr


def test_an_earlier_end_of_the_run_is_a_difference(run_directory, tmp_path, monkeypatch):
    monkeypatch.setenv("CHANGING_APPLICATION_END_TIME", "5.5")
    source = run_directory / "archive"
    error = recompute_step(source, 10, tmp_path / "step", *OVERRIDES, expected_code=1).stderr
    assert "calls end_run, but step 12 is committed" in error and not (tmp_path / "step").exists()
    error = recompute_on_cluster(source, 10, tmp_path, expected_code=1).stderr
    assert "calls end_run, but step 12 is committed" in error


def test_cluster_refuses_the_data_directory_of_its_source(run_directory, tmp_path):
    shutil.copytree(run_directory / "cluster", tmp_path / "cluster")
    control_files = {path: path.read_bytes() for path in (tmp_path / "cluster").glob("*/control.log")}
    error = recompute_on_cluster(run_directory / "archive", 4, tmp_path, expected_code=1).stderr
    assert "without --recompute" in error
    assert control_files and all(path.read_bytes() == content for path, content in control_files.items())


def test_cluster_resumes_only_the_same_recomputation(run_directory, tmp_path):
    source = run_directory / "archive"
    recompute_on_cluster(source, 14, tmp_path)
    for _ in ["with the data directory", "with only the archive"]:
        assert "computes step 14" in recompute_on_cluster(source, 13, tmp_path, expected_code=1).stderr
        recompute_on_cluster(source, 14, tmp_path)
        shutil.rmtree(tmp_path / "cluster")


def test_cluster_resumes_after_its_first_step_was_pruned_from_the_source(tmp_path):
    source = tmp_path / "source"
    run_program(PROGRAM, "run", *OVERRIDES, "--nodes", 3, "--steps", 20, "--keep-last", 1, "--keep-every", 5,
                "--data-dir", source)
    recompute_on_cluster(source, 18, tmp_path)
    run_program(PROGRAM, "prune", "--data-dir", source, "--keep-every", 10)
    recompute_on_cluster(source, 18, tmp_path)


def test_directories_without_a_majority_of_the_voters_suffice(start_cluster, data_directory, tmp_path):
    cluster = start_cluster(4, "--keep-last", 2, "--keep-every", 4)
    cluster.run.wait_for_lines(30)
    cluster.kill_nodes(0, 1, 2, 3)
    cluster.run.process.kill()
    cluster.run.process.wait()
    run_nudge("export", "--data-dir", data_directory / "n00", data_directory / "n01", "--step", 6, "--recompute",
              "--workload", SMALL_WORKLOAD, "--output", tmp_path / "step")
    assert (tmp_path / "step").read_bytes() == export_reference(SMALL_WORKLOAD, 3, 6, tmp_path / "expected")

"""No step or reduction completes without a spawned patch, whatever its id."""

import tarfile
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, REPOSITORY, ProcessGroup, run_program

PROGRAM = "spawning_application"
# A hash that takes the step as its seed gives both children one token, and leaves patch 2 the token 0.
COLLIDING_SPAWNS = "1 0 2\n3 2 14\n"


@pytest.fixture
def workload(tmp_path):
    path = tmp_path / "spawns.txt"
    path.write_text(COLLIDING_SPAWNS)
    return path


def check_patch_counts(workload, directory, *options):
    run = run_program(PROGRAM, "run", workload, "--scale", 1, "--nodes", 5, "--workers", 2, "--policy", "barrier",
                      "--data-dir", directory, *options)
    rows = run_program(PROGRAM, "series", "--data-dir", directory).stdout.splitlines()[1:]
    assert [float(row.split(",")[1]) for row in rows] == [3, 4, 4] + [5] * 9
    assert run.stdout == run_program(PROGRAM, "reference", workload, "--scale", 1, *options).stdout


def test_sums_include_every_spawned_patch(workload, tmp_path):
    check_patch_counts(workload, tmp_path / "data")


def test_stored_step_with_a_zero_token_is_continued(workload, tmp_path):
    """The archive has step 3 of COLLIDING_SPAWNS, from the build that wrote stored_runs/format-2.tar.xz."""
    with tarfile.open(REPOSITORY / "tests/stored_runs/zero-token.tar.xz") as tar_file:
        tar_file.extractall(tmp_path)
    check_patch_counts(workload, tmp_path / "data", "--from", tmp_path / "archive")


@pytest.mark.parametrize("commit_interval", [1, 4])
def test_siblings_with_one_id_are_named(workload, tmp_path, commit_interval):
    workload.write_text("5 0 7\n5 0 8\n5 0 7\n")
    options = [workload, "--scale", 1, "--commit-interval", commit_interval]
    reference = run_program(PROGRAM, "reference", *options, expected_code=1)
    run = run_program(PROGRAM, "run", *options, "--nodes", 3, "--data-dir", tmp_path / "data", expected_code=1)
    assert run.stdout == reference.stdout
    assert "two patches have the id 7" in reference.stderr and "two patches have the id 7" in run.stderr


@pytest.mark.xfail(strict=False, reason="some callbacks take a time proportional to the patches of a node")
def test_patch_with_very_many_children_evicts_no_node(processes: ProcessGroup, workload: Path, tmp_path: Path) -> None:
    workload.write_text("".join(f"1 200 {201 + index}\n" for index in range(400_000)))
    run = processes.start_process(BINARY_DIRECTORY / PROGRAM, "run", workload, "--scale", 1, "--nodes", 4, "--steps", 2,
                                  "--data-dir", tmp_path / "data")
    run.wait_for_output(lambda: "evicting" in run.read_stderr() or len(run.read_lines()) == 2,
                        "an eviction or the last commit")
    assert "evicting" not in run.read_stderr()

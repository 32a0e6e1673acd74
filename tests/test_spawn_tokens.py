"""No step or reduction completes without a spawned patch, whatever its id."""

import json
import tarfile
from pathlib import Path

import pytest

from cluster_harness import REPOSITORY, run_program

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one callback surveys all patches of a node")
def test_longest_callback_does_not_grow_with_the_patches_of_a_node(workload: Path, tmp_path: Path) -> None:
    """A node sends no heartbeat during a callback, so one that grows gets the node evicted at some size."""
    times_us = []
    for child_count in (5_000, 20_000):
        workload.write_text("".join(f"1 200 {201 + index}\n" for index in range(child_count)))
        run_program(PROGRAM, "simulate", workload, "--scale", 1, "--nodes", 4, "--steps", 4, "--report",
                    tmp_path / "report.json")
        times_us.append(json.loads((tmp_path / "report.json").read_text())["commits"][-1]["longest_callback_us"]["max"])
    assert times_us[1] < 2 * times_us[0]

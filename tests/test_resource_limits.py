"""Correct programs finish within the documented limits of time and memory. See chain_application.cpp."""

import json
import os
import platform
import signal
import subprocess
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, ProcessGroup, run_nudge, run_program

PROGRAM = "chain_application"
BASE_BOUND_BYTES = 100 << 20
BYTES_PER_WORKER_BEYOND_128 = 200 << 10
BOUND_TOLERANCE = 1.5  # docs/operations/sizing.md gives the bound as approximate.
TRAP_PARAMETERS = ["has_traps", pytest.param("has_sse_traps", marks=pytest.mark.skipif(
    platform.machine() != "x86_64", reason="only x86-64 has MXCSR"))]


def write_input(directory: Path, **parameters: int) -> Path:
    path = directory / "input.txt"
    path.write_text("".join(f"{name} {value}\n" for name, value in parameters.items()))
    return path


def run_cluster(path: Path, *options: object, expected_code: int = 0) -> subprocess.CompletedProcess[str]:
    return run_program(PROGRAM, "run", path, "--scale", 1, "--data-dir", path.parent / "data", "--report",
                       path.parent / "report.json", *options, expected_code=expected_code)


def read_peak_bytes(directory: Path) -> int:
    return int(json.loads((directory / "report.json").read_text())["peak_rss_bytes_max"])


@pytest.mark.parametrize("trap_parameter", TRAP_PARAMETERS)
def test_traps_of_the_application_do_not_apply_to_the_runtime(tmp_path: Path, trap_parameter: str) -> None:
    """The health analysis divides by delays, which are zero on the nodes without a patch."""
    path = write_input(tmp_path, patch_count=1, step_count=1000, last_task_us=8000, **{trap_parameter: 1})
    assert " died " not in run_cluster(path, "--nodes", 8).stderr
    run_program(PROGRAM, "simulate", path, "--scale", 1, "--nodes", 8)


@pytest.mark.parametrize("trap_parameter", TRAP_PARAMETERS)
def test_traps_of_the_application_apply_to_its_tasks(tmp_path: Path, trap_parameter: str) -> None:
    path = write_input(tmp_path, zero_division_step=2, **{trap_parameter: 1})
    error = run_cluster(path, "--nodes", 3, expected_code=1).stderr.splitlines()[-1]
    assert "task update" in error and "step 2" in error and "SIGFPE" in error


@pytest.mark.parametrize("budget_mib", [16, 128])
def test_placement_benchmark_does_not_throw_through_the_initializer(tmp_path: Path, budget_mib: int) -> None:
    """The initializer is noexcept, and two patches exceed half of the budget."""
    path = write_input(tmp_path, large_patch_count=2, large_patch_bytes=(budget_mib // 2 + 1) << 20)
    result = run_program(PROGRAM, "simulate", path, "--scale", 1, "--nodes", 3, "--memory-budget-mib", budget_mib)
    assert result.stdout == run_program(PROGRAM, "reference", path, "--scale", 1).stdout


def test_task_timeout_applies_to_each_initializer_of_the_placement_benchmark(tmp_path: Path) -> None:
    """One initializer takes less than the third of the timeout that causes a warning, and two take more."""
    path = write_input(tmp_path, initializer_ms=2000, patch_count=6)
    run_cluster(path, "--nodes", 3, "--workers", 1, "--task-timeout", 9)
    logs = [log.read_text() for log in tmp_path.glob("data/*/node.log")]
    assert len(logs) == 3 and not any("has been running" in log for log in logs)


@pytest.mark.memory_bound
@pytest.mark.parametrize("worker_count", [64, 768])
def test_memory_bound_holds_with_many_workers(tmp_path: Path, worker_count: int) -> None:
    path = tmp_path / "workload.toml"
    path.write_text("mesh = {patches_per_node = 192, patch_cells = 32, fields = 4}\n"
                    "cost = {min_ms = 0.3, max_ms = 0.3}\n")
    run_nudge("run", path, "--nodes", 3, "--workers", worker_count, "--steps", 40, "--keep-last", 2, "--data-dir",
              tmp_path / "data", "--report", tmp_path / "report.json")
    field_bytes = 192 * 32 * 32 * 4 * 8
    worker_bytes = max(worker_count - 128, 0) * BYTES_PER_WORKER_BEYOND_128
    assert read_peak_bytes(tmp_path) < 5 * field_bytes + BASE_BOUND_BYTES + worker_bytes


@pytest.mark.memory_bound
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each running halo task has a padded copy of its patch")
def test_memory_bound_holds_with_two_large_patches_on_a_node(tmp_path: Path) -> None:
    """The mesh has 4 patches of 64 MiB."""
    path = tmp_path / "workload.toml"
    path.write_text("mesh = {patches_per_node = 4, patch_cells = 1024, fields = 8}\n"
                    "steps = {interior_tasks = 0}\ncost = {min_ms = 0.3, max_ms = 0.3}\n")
    run_nudge("run", path, "--scale", 1, "--nodes", 3, "--workers", 4, "--policy", "none", "--steps", 10,
              "--keep-last", 1, "--data-dir", tmp_path / "data", "--report", tmp_path / "report.json")
    assert read_peak_bytes(tmp_path) < 5 * (128 << 20) + BASE_BOUND_BYTES


@pytest.mark.memory_bound
@pytest.mark.parametrize("parameters", [
    pytest.param({"written_bytes": 40 << 20, "random_bit_count": 52}, id="compressed"),
    pytest.param({"written_bytes": 39 << 20}, id="partly_written"),
    pytest.param({"written_bytes": 39 << 20, "has_equal_patches": 1}, id="equal_patches")])
def test_memory_bound_holds_with_fewer_large_patches_than_workers(tmp_path: Path, parameters: dict[str, int]) -> None:
    """The records are copies of most of a block, and another worker makes them in each step."""
    patch_bytes = 40 << 20
    path = write_input(tmp_path, step_count=20, patch_bytes=patch_bytes, **parameters)
    run = run_cluster(path, "--nodes", 3, "--workers", 8, "--policy", "none", "--keep-last", 1)
    assert run.stdout == run_program(PROGRAM, "reference", path, "--scale", 1).stdout
    # A segment has 3 steps, and keeps a copy of what repeats in each.
    copied_bytes = 3 * patch_bytes * parameters.get("has_equal_patches", 0)
    assert read_peak_bytes(tmp_path) < 5 * 2 * patch_bytes + BASE_BOUND_BYTES + copied_bytes


@pytest.mark.memory_bound
@pytest.mark.parametrize("parameters", [
    pytest.param({"step_count": 2, "round_count": 2000, "message_bytes": 65536, "last_task_us": 1000}, id="messages"),
    pytest.param({"step_count": 50, "round_count": 20, "reduced_value_count": 32768}, id="reductions")])
def test_memory_bound_holds_without_a_commit(tmp_path: Path, parameters: dict[str, int]) -> None:
    """The last patch falls 250 MiB of messages behind, or the results of the reductions take 250 MiB."""
    path = write_input(tmp_path, **parameters)
    run = run_cluster(path, "--nodes", 3, "--commit-interval", 256, "--policy", "none")
    assert run.stdout == run_program(PROGRAM, "reference", path, "--scale", 1, "--commit-interval", 256).stdout
    assert read_peak_bytes(tmp_path) < BOUND_TOLERANCE * BASE_BOUND_BYTES


@pytest.mark.memory_bound
def test_memory_bound_holds_with_millions_of_early_messages(processes: ProcessGroup, tmp_path: Path) -> None:
    path = write_input(tmp_path, patch_count=2, step_count=10, round_count=500_000, last_task_us=10_000)
    directory = tmp_path / "data"
    run = processes.start_process(BINARY_DIRECTORY / PROGRAM, "run", path, "--scale", 1, "--nodes", 3, "--policy",
                                  "none", "--commit-interval", 10, "--data-dir", directory)
    run.wait_for_output(lambda: any(directory.glob("*/messages-0.*")), "a node has spilled")
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]

    def exceeds_bound() -> bool:
        page_counts = [int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) for node in nodes]
        return max(page_counts) * os.sysconf("SC_PAGE_SIZE") > BASE_BOUND_BYTES

    run.wait_for_output(lambda: exceeds_bound() or any(directory.glob("*/messages-500.*")), "500 files are spilled")
    assert any(directory.glob("*/messages-500.*")) and not exceeds_bound()


@pytest.mark.parametrize("parameters", [
    pytest.param({"round_count": 100, "message_bytes": 65536, "last_task_us": 1000}, id="messages"),
    pytest.param({"round_count": 20, "reduced_value_count": 8192}, id="reductions")])
def test_recovery_reads_spilled_inputs(processes: ProcessGroup, tmp_path: Path, parameters: dict[str, int]) -> None:
    path = write_input(tmp_path, step_count=30, patch_count=8, **parameters)
    options = [path, "--scale", 1, "--commit-interval", 256]
    directory = tmp_path / "data"
    run = processes.start_process(BINARY_DIRECTORY / PROGRAM, "run", *options, "--nodes", 4, "--data-dir", directory)
    run.wait_for_output(lambda: any(directory.glob("*/messages-8.*")), "a node has spilled")
    os.kill(json.loads((directory / "cluster.json").read_text())["nodes"][1]["pid"], signal.SIGKILL)
    assert run.wait_for_exit() == run_program(PROGRAM, "reference", *options).stdout.splitlines()


@pytest.mark.parametrize("commit_interval, parameters", [
    pytest.param(1, {"step_count": 300}, id="after_a_commit"),
    pytest.param(100, {"step_count": 100, "round_count": 200}, id="before_the_first_commit")])
def test_failure_respects_the_memory_budget(tmp_path: Path, commit_interval: int, parameters: dict[str, int]) -> None:
    """Each of 8 nodes has 3 patches of 1 MiB, and room for one more."""
    path = write_input(tmp_path, patch_count=24, patch_bytes=(1 << 20) - 1024, **parameters)
    options = [path, "--scale", 1, "--commit-interval", commit_interval]
    result = run_program(PROGRAM, "simulate", *options, "--nodes", 8, "--memory-budget-mib", 4, "--keep-last", 2,
                         "--outage", "power-loss,1,0.9,1000")
    assert "--memory-budget-mib" not in result.stderr
    assert result.stdout == run_program(PROGRAM, "reference", *options).stdout


def test_resume_on_more_nodes_respects_the_memory_budget(tmp_path: Path) -> None:
    """The records of 24 patches of 1 MiB are on 3 of the 8 nodes."""
    path = write_input(tmp_path, patch_count=24, patch_bytes=(1 << 20) - 1024)
    run_cluster(path, "--nodes", 3, "--steps", 2)
    result = run_cluster(path, "--nodes", 8, "--steps", 30, "--memory-budget-mib", 4)
    assert result.stdout.splitlines()[-1] in run_program(PROGRAM, "reference", path, "--scale", 1, "--steps", 30).stdout
    assert not any("--memory-budget-mib" in log.read_text() for log in tmp_path.glob("data/*/node.log"))


def test_first_placement_respects_the_memory_budget(tmp_path: Path) -> None:
    """The first 3 of 24 patches have 1 MiB each."""
    path = write_input(tmp_path, patch_count=24, large_patch_count=3, large_patch_bytes=1 << 20, step_count=30)
    result = run_program(PROGRAM, "simulate", path, "--scale", 1, "--nodes", 8, "--memory-budget-mib", 2)
    assert "--memory-budget-mib" not in result.stderr
    assert result.stdout == run_program(PROGRAM, "reference", path, "--scale", 1).stdout

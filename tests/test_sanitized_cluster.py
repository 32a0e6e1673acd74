"""Exercises all threads of real nodes. `make test-asan` and `make test-tsan` run it on instrumented programs."""

import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import (SMALL_WORKLOAD, WORKLOAD_DIRECTORY, LocalCluster, compute_reference, export_step,
                             run_nudge, run_program)


@pytest.mark.parametrize("policy, worker_count, cost_scale",
                         [("tiles", 3, 0.1), ("shuffle", 3, 0.1), ("tiles", 2, 0), ("shuffle", 8, 0.01)])
def test_multi_worker_nodes_with_faults_report_nothing(
        policy: str, worker_count: int, cost_scale: float, start_cluster: Callable[..., LocalCluster], tmp_path: Path,
        monkeypatch: pytest.MonkeyPatch) -> None:
    for variable in ("ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS"):
        monkeypatch.setenv(variable, f"log_path={tmp_path / 'sanitizer'}:halt_on_error=1")
    cluster = start_cluster(5, "--workers", worker_count, "--policy", policy, "--cost-scale", cost_scale,
                            "--keep-last", 2, "--keep-every", 4, "--archive", tmp_path / "archive",
                            "--consumer", "reader")

    def read_reports() -> str:
        return "".join(path.read_text() for path in tmp_path.glob("sanitizer.*"))

    def wait_for_progress() -> None:
        line_count = len(cluster.run.read_lines()) + 15
        cluster.run.wait_for_output(lambda: bool(read_reports()) or len(cluster.run.read_lines()) >= line_count,
                                    f"{line_count} steps are committed")
        assert read_reports() == ""

    wait_for_progress()
    cluster.kill_nodes(1)
    cluster.signal_node(2, signal.SIGSTOP)
    wait_for_progress()
    cluster.signal_node(2, signal.SIGCONT)
    cluster.wait_for_status(state="running", node_count=4)
    wait_for_progress()
    export_step(5, tmp_path / "step.raw", *cluster.get_connect_arguments())
    run_nudge("remove-consumer", "--data-dir", cluster.directory, "reader")
    wait_for_progress()
    lines = cluster.stop_run()
    assert read_reports() == ""
    assert lines == compute_reference(SMALL_WORKLOAD, 3, len(lines))


def test_batches_of_short_tasks_on_several_workers_match_the_reference(tmp_path: Path) -> None:
    arguments = [WORKLOAD_DIRECTORY / "uniform.toml", "--scale", 3, "--steps", 6, "--cost-scale", 0.1]
    output = run_nudge("run", *arguments, "--nodes", 3, "--workers", 3, "--data-dir", tmp_path / "cluster").stdout
    assert output == run_nudge("reference", *arguments).stdout


@pytest.mark.parametrize("workload, worker_count, cost_scale, commit_interval",
                         [("solver.toml", 128, 0, 1), ("drift.toml", 128, 0.02, 1), ("drift.toml", 8, 0, 4)])
def test_many_workers_with_regrids_and_reductions_match_the_reference(
        workload: str, worker_count: int, cost_scale: float, commit_interval: int, tmp_path: Path) -> None:
    """With more workers than cores, threads are often preempted while they hold a lock."""
    arguments = [WORKLOAD_DIRECTORY / workload, "--scale", 6, "--steps", 8, "--cost-scale", cost_scale,
                 "--commit-interval", commit_interval]
    output = run_nudge("run", *arguments, "--nodes", 3, "--workers", worker_count, "--data-dir", tmp_path / "cluster")
    assert output.stdout == run_nudge("reference", *arguments).stdout


def test_mesh_program_with_a_solver_matches_the_reference(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The workers share the caches of the mesh library and of its multigrid solver."""
    for variable in ("ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS"):
        monkeypatch.setenv(variable, f"log_path={tmp_path / 'sanitizer'}:halt_on_error=1")
    input_path = tmp_path / "input.toml"
    input_path.write_text("[mesh]\nroot_patches = 6\npatch_cells = 8\nmax_level = 1\n[solver]\ntolerance = 1e-3\n")
    output = run_program("blob", "run", input_path, "--steps", 6, "--nodes", 3, "--workers", 6, "--data-dir",
                         tmp_path / "cluster")
    assert [path.read_text() for path in tmp_path.glob("sanitizer.*")] == []
    assert output.stdout == run_program("blob", "reference", input_path, "--steps", 6).stdout

"""`run` gives the reference's digests and bytes, whatever the workload and the cluster."""

import json
import subprocess
from pathlib import Path

import pytest

from cluster_harness import (BINARY_DIRECTORY, SMALL_WORKLOAD, WORKLOAD_DIRECTORY, compute_reference, export_reference,
                             export_step, run_nudge)

CLUSTER_SHAPES = [(3, 1), (3, 4), (5, 1), (5, 4), (24, 1), (24, 4)]
REPORT_KEYS = {
    "wall_s", "startup_s", "steps_committed", "steps_per_hour", "task_cpu_s", "lost_fraction", "idle_fraction",
    "overhead_fraction", "tasks_applied", "tasks_reexecuted", "steal_cpu_fraction_max", "migrations", "migrated_bytes",
    "kernels", "unprofitable_migrations", "remote_halo_fraction", "halo_task_wait_ms_p99", "commit_gap_s_median",
    "tasks_lent",
    "commit_gap_s_max", "peak_rss_bytes_max", "peer_count_max", "is_storage_bottleneck",
}


def check_run(workload: Path, scale: int, step_count: int, data_directory: Path, *options: object) -> None:
    result = run_nudge("run", workload, "--scale", scale, "--steps", step_count, "--cost-scale", 0, "--data-dir",
                       data_directory, *options)
    assert result.stdout.splitlines() == compute_reference(workload, scale, step_count)
    exported = export_step(step_count, data_directory / "run.raw", "--data-dir", data_directory)
    is_equal = exported == export_reference(workload, scale, step_count, data_directory / "reference.raw")
    assert is_equal


@pytest.mark.parametrize(("node_count", "worker_count"), CLUSTER_SHAPES)
@pytest.mark.parametrize("name", sorted(path.name for path in WORKLOAD_DIRECTORY.glob("*.toml")))
def test_public_workload(name: str, node_count: int, worker_count: int, data_directory: Path) -> None:
    check_run(WORKLOAD_DIRECTORY / name, 1, 4, data_directory, "--nodes", node_count, "--workers", worker_count)


@pytest.mark.parametrize("seed", range(18))
def test_random_workload(seed: int, data_directory: Path, tmp_path: Path) -> None:
    node_count, worker_count = CLUSTER_SHAPES[seed % len(CLUSTER_SHAPES)]
    policy = ["tiles", "shuffle", "barrier"][seed // len(CLUSTER_SHAPES)]
    workload = tmp_path / "random.toml"
    workload.write_bytes(subprocess.check_output([BINARY_DIRECTORY / "print_random_workload", str(seed), "3"]))
    check_run(workload, 3, 8, data_directory, "--nodes", node_count, "--workers", worker_count, "--policy", policy)


def test_commit_interval_prints_only_committed_steps(data_directory: Path, tmp_path: Path) -> None:
    result = run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory, "--commit-interval", 5)
    every_step = compute_reference(SMALL_WORKLOAD, 3)
    assert result.stdout.splitlines() == [every_step[step - 1] for step in (5, 10, 12)]
    error = run_nudge("export", "--data-dir", data_directory, "--step", 7, "--output", tmp_path / "x", expected_code=1)
    assert "--commit-interval" in error.stderr


def test_report_matches_reference_and_its_definitions(data_directory: Path, tmp_path: Path) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 4, "--workers", 2, "--data-dir", data_directory, "--policy", "shuffle",
              "--report", tmp_path / "run.json")
    run_nudge("reference", SMALL_WORKLOAD, "--scale", 4, "--report", tmp_path / "reference.json")
    report = json.loads((tmp_path / "run.json").read_text())
    assert REPORT_KEYS <= report.keys()
    assert report["steps_committed"] == 12
    assert report["tasks_applied"] == json.loads((tmp_path / "reference.json").read_text())["tasks_applied"]
    assert report["tasks_reexecuted"] == 0
    assert report["lost_fraction"] == pytest.approx(1 - report["task_cpu_s"] / (4 * 2 * report["wall_s"]))
    assert report["idle_fraction"] + report["overhead_fraction"] == pytest.approx(report["lost_fraction"])
    assert 0 < report["task_cpu_s"] < report["process_cpu_s"]
    assert 0 < report["commit_gap_s_median"] <= report["commit_gap_s_max"]
    assert 0 < report["remote_halo_fraction"] <= 1
    for key in ("startup_s", "migrations", "migrated_bytes", "peak_rss_bytes_max", "peer_count_max", "stored_bytes"):
        assert report[key] > 0, key

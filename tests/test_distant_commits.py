"""Recovery between distant commits, from checkpoints and spilled messages on real disks."""

import contextlib
import json
import os
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import LocalCluster, ProcessGroup, compute_reference

NODE_COUNT = 5
# The halos of 256 steps exceed what a node retains in memory.
WORKLOAD = """
mesh = {patches_per_node = 4, patch_cells = 24, fields = 32, halo_width = 8}
cost = {min_ms = 0.2, max_ms = 0.4}
"""


def start_run(processes: ProcessGroup, step_count: int, solver_round_count: int = 0) -> LocalCluster:
    """Only the last step is committed."""
    directory = processes.output_directory
    (directory / "workload.toml").write_text(f"{WORKLOAD}steps.solver_iterations = {[solver_round_count] * 2}")
    return LocalCluster(processes, directory / "cluster", directory / "workload.toml", NODE_COUNT, "--steps",
                        step_count, "--commit-interval", step_count, "--report", directory / "report.json")


def list_files(cluster: LocalCluster, index: int, pattern: str) -> list[Path]:
    return list(Path(cluster.nodes[index]["data_dir"]).glob(pattern))


def check_digest(cluster: LocalCluster, step_count: int) -> None:
    lines = cluster.run.wait_for_exit()
    assert lines == compute_reference(cluster.directory.parent / "workload.toml", NODE_COUNT, step_count)[-1:]


@pytest.mark.parametrize("damage", ["corrupt", "delete"])
def test_damaged_spill_files_restart_their_node(processes: ProcessGroup, damage: str) -> None:
    cluster = start_run(processes, 250)
    cluster.run.wait_for_output(lambda: len(list_files(cluster, 1, "messages-*")) > 10, "node 1 has spilled messages")
    cluster.signal_node(1, signal.SIGSTOP)
    for path in list_files(cluster, 1, "messages-*"):
        if damage == "delete":
            path.unlink()
        else:
            with path.open("r+b") as file:
                file.seek(1000)
                file.write(b"corrupt!")
    cluster.kill_nodes(2)
    cluster.signal_node(1, signal.SIGCONT)
    check_digest(cluster, 250)
    assert "cannot read the retained messages" in cluster.run.read_stderr()


@pytest.mark.memory_bound
@pytest.mark.parametrize(("step_count", "solver_round_count", "spilled_mib"), [(250, 0, 40), (1, 1000, 150)])
def test_memory_stays_bounded_in_a_recovery_from_spilled_messages(
        processes: ProcessGroup, tmp_path: Path, step_count: int, solver_round_count: int, spilled_mib: int) -> None:
    cluster = start_run(processes, step_count, solver_round_count)
    cluster.run.wait_for_output(lambda: len(list_files(cluster, 0, "messages-*")) > spilled_mib, "node 0 has spilled")
    cluster.kill_nodes(1, 3)
    check_digest(cluster, step_count)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["tasks_reexecuted"] > 0
    # The fields of the whole mesh are under 3 MiB.
    assert report["peak_rss_bytes_max"] < 100 << 20


def start_run_with_spill_fault(processes: ProcessGroup, create_unwritable_file: Callable[[Path], None],
                               step_count: int = 1) -> LocalCluster:
    """Each node sends over 200 MiB, and node 1 cannot write its spill files."""
    cluster = start_run(processes, step_count, 500 // step_count)
    cluster.run.wait_for_output(lambda: len(list_files(cluster, 1, "messages-*")) > 0, "node 1 has spilled")
    cluster.signal_node(1, signal.SIGSTOP)
    for index in range(500):
        with contextlib.suppress(FileExistsError):
            create_unwritable_file(Path(cluster.nodes[1]["data_dir"]) / f"messages-{index}.nudge-scratch")
    cluster.signal_node(1, signal.SIGCONT)
    return cluster


@pytest.mark.memory_bound
@pytest.mark.parametrize(("create_unwritable_file", "kills_node"), [(os.mkdir, True), (os.mkfifo, False)],
                         ids=["failed_with_recovery", "hung"])
def test_memory_stays_bounded_if_spill_files_cannot_be_written(
        processes: ProcessGroup, tmp_path: Path, create_unwritable_file: Callable[[Path], None],
        kills_node: bool) -> None:
    cluster = start_run_with_spill_fault(processes, create_unwritable_file)
    if kills_node:
        cluster.run.wait_for_output(lambda: len(list_files(cluster, 0, "messages-*")) > 80, "node 0 has spilled")
        cluster.kill_nodes(2)
    check_digest(cluster, 1)
    assert json.loads((tmp_path / "report.json").read_text())["peak_rss_bytes_max"] < 100 << 20
    assert kills_node or "cannot read the retained messages" not in cluster.run.read_stderr()


@pytest.mark.memory_bound
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no checkpoint can release the messages within a step")
def test_memory_stays_bounded_without_space_for_spill_files(processes: ProcessGroup, tmp_path: Path) -> None:
    start_run_with_spill_fault(processes, lambda path: path.symlink_to("/dev/full")).run.wait_for_exit()
    assert json.loads((tmp_path / "report.json").read_text())["peak_rss_bytes_max"] < 100 << 20


@pytest.mark.memory_bound
def test_checkpoints_bound_the_memory_without_space_for_spill_files(processes: ProcessGroup, tmp_path: Path) -> None:
    check_digest(start_run_with_spill_fault(processes, lambda path: path.symlink_to("/dev/full"), 100), 100)
    assert json.loads((tmp_path / "report.json").read_text())["peak_rss_bytes_max"] < 100 << 20


def test_loss_of_two_disks_repeats_only_their_work_since_a_checkpoint(processes: ProcessGroup, tmp_path: Path) -> None:
    cluster = start_run(processes, 1000)
    checkpoint_segments: dict[str, set[int]] = {}

    def has_begun_third_checkpoint() -> bool:
        for path in list_files(cluster, 0, "*.segment"):
            writer, sequence = path.stem.split("-")
            if int(sequence) >> 62 == 1:
                checkpoint_segments.setdefault(writer, set()).add(int(sequence))
        return any(len(sequences) >= 3 for sequences in checkpoint_segments.values())

    cluster.run.wait_for_output(has_begun_third_checkpoint, "the checkpoint of step 750 has begun")
    assert list_files(cluster, 0, "messages-*")
    cluster.kill_nodes(1, 3)
    for index in (1, 3):
        shutil.rmtree(cluster.nodes[index]["data_dir"])
    check_digest(cluster, 1000)
    report = json.loads((tmp_path / "report.json").read_text())
    # Two checkpoint intervals are half of the run.
    assert 0 < report["tasks_reexecuted"] < report["tasks_applied"] / 2 * 2 / NODE_COUNT

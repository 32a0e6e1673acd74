"""Hosts whose data directories are in RAM, and whose archive is written by the clock."""

import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster_harness import (BINARY_DIRECTORY, ENDLESS_STEP_COUNT, SMALL_WORKLOAD, LocalCluster, ProcessGroup,
                             compute_reference, export_reference, export_step, get_status, run_nudge, run_program,
                             wait_until)


@pytest.fixture
def memory_directory(processes: ProcessGroup) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)
        processes.close()


def list_archived_steps(archive: Path) -> list[int]:
    return sorted(int(path.stem.removeprefix("step-")) for path in archive.glob("*.manifest"))


def wait_for_archived_step_after(archive: Path, step: int) -> None:
    wait_until(lambda: max(list_archived_steps(archive), default=0) > step, f"a step after {step} is archived")


def test_campaign_survives_two_host_losses_and_a_loss_of_all_power(processes: ProcessGroup, memory_directory: Path,
                                                                   tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    directory = memory_directory / "first-job"
    cluster = LocalCluster(processes, directory, SMALL_WORKLOAD, 5, "--scale", 3, "--steps", ENDLESS_STEP_COUNT,
                           "--keep-last", 2, "--archive", archive, "--archive-interval", 0.5)
    wait_for_archived_step_after(archive, 0)
    coordinator_index = cluster.find_coordinator()
    lost_indexes = [coordinator_index, (coordinator_index + 1) % 5]
    for index in lost_indexes:
        cluster.kill_nodes(index)
        shutil.rmtree(directory / f"n{index:02}")
        wait_for_archived_step_after(archive, cluster.wait_for_status(state="running")["committed_step"] + 10)

    def find_loss_warning() -> re.Match[str] | None:
        warnings = "\n".join(cluster.get_status()["warnings"])
        return re.search(r"a loss of all power would now cost the \d+ steps after step (\d+), the newest", warnings)

    promised_step = int(wait_until(find_loss_warning, "status names the cost of a power loss")[1])
    cluster.run.process.kill()
    cluster.kill_nodes(*(index for index in range(5) if index not in lost_indexes))
    shutil.rmtree(directory)

    archived_steps = list_archived_steps(archive)
    assert promised_step in archived_steps
    last_step = archived_steps[-1] + 5
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 4, "--scale", 3, "--steps", last_step, "--archive", archive,
              "--data-dir", memory_directory / "second-job")
    assert get_status("--archive", archive)["settings"]["archive_interval"] == 0.5
    digest_lines = run_nudge("watch", "--archive", archive).stdout.splitlines()
    assert digest_lines == compute_reference(SMALL_WORKLOAD, 3, last_step)
    run_nudge("verify", "--archive", archive)
    assert export_step(promised_step, tmp_path / "archived.raw", "--archive", archive) == export_reference(
        SMALL_WORKLOAD, 3, promised_step, tmp_path / "reference.raw")


@pytest.mark.parametrize("command", ["run", "simulate"])
def test_archive_interval_needs_an_archive(command: str, tmp_path: Path) -> None:
    location = ["--data-dir", tmp_path / "data"] if command == "run" else []
    result = run_nudge(command, SMALL_WORKLOAD, "--nodes", 3, "--archive-interval", "10m", *location, expected_code=1)
    assert "--archive-interval needs an archive: give --archive DIR" in result.stderr


@pytest.mark.parametrize("seed", range(4))
def test_archive_interval_keeps_the_promises_under_simulated_faults(seed: int, tmp_path: Path) -> None:
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 7, "--steps", 60, "--keep-last", 1, "--archive", tmp_path,
                       "--archive-interval", 0.1, "--faults", "--seed", seed, "--verbose")
    assert set(re.findall(r"archived step (\d+)", result.stderr)) > {"60"}


def test_default_memory_budget_counts_directories_in_ram(processes: ProcessGroup, memory_directory: Path) -> None:
    budgets_mib = []
    for keep_last in [1, 7]:
        cluster = LocalCluster(processes, memory_directory / str(keep_last), SMALL_WORKLOAD, 3, "--steps", 1,
                               "--keep-last", keep_last)
        argv = cluster.nodes[0]["argv"]
        budgets_mib.append(int(argv[argv.index("--memory-budget-mib") + 1]))
        cluster.run.wait_for_exit()
    assert budgets_mib[0] // 2 == budgets_mib[1]


def test_nothing_spills_to_a_directory_in_ram(processes: ProcessGroup, memory_directory: Path, tmp_path: Path) -> None:
    """The last patch falls 60 MiB of messages behind."""
    path = tmp_path / "input.txt"
    path.write_text("step_count 2\nround_count 500\nmessage_bytes 65536\nlast_task_us 1000\n")
    run = processes.start_process(BINARY_DIRECTORY / "chain_application", "run", path, "--scale", 1, "--nodes", 3,
                                  "--commit-interval", 256, "--policy", "none", "--data-dir", memory_directory / "data",
                                  "--report", tmp_path / "report.json")

    def has_ended() -> bool:
        assert not list(memory_directory.glob("data/*/messages-*"))
        return run.process.poll() is not None

    wait_until(has_ended, "the run has ended")
    run.wait_for_exit()
    assert json.loads((tmp_path / "report.json").read_text())["steps_committed"] == 2


@pytest.mark.memory_bound
def test_memory_bound_holds_with_rare_commits_in_ram(memory_directory: Path, tmp_path: Path) -> None:
    """The patches have almost no state, and send 250 MiB of messages in 100 steps."""
    path = tmp_path / "input.txt"
    path.write_text("step_count 100\nround_count 40\nmessage_bytes 65536\n")
    run_program("chain_application", "run", path, "--scale", 1, "--nodes", 3, "--commit-interval", 256, "--policy",
                "none", "--data-dir", memory_directory / "data", "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["peak_rss_bytes_max"] < 150 << 20


@pytest.mark.memory_bound
def test_memory_bound_holds_with_early_messages_in_ram(memory_directory: Path, tmp_path: Path) -> None:
    """The last patch falls 250 MiB of messages behind, although every step is committed."""
    path = tmp_path / "input.txt"
    path.write_text("step_count 2\nround_count 2000\nmessage_bytes 65536\nlast_task_us 1000\n")
    run_program("chain_application", "run", path, "--scale", 1, "--nodes", 3, "--policy", "none", "--data-dir",
                memory_directory / "data", "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["peak_rss_bytes_max"] < 150 << 20


def measure_random_chain_bytes(directory: Path, data_directory: Path, commit_interval: int, worker_count: int = 1,
                               **parameters: int) -> int:
    """Returns the peak of a run whose messages and reductions are incompressible, and checks its digests."""
    path = directory / "input.txt"
    path.write_text("".join(f"{name} {value}\n" for name, value in {**parameters, "has_random_inputs": 1}.items()))
    options = [path, "--scale", 1, "--commit-interval", commit_interval]
    run = run_program("chain_application", "run", *options, "--nodes", 3, "--workers", worker_count, "--policy",
                      "none", "--data-dir", data_directory, "--report", directory / "report.json")
    assert run.stdout == run_program("chain_application", "reference", *options).stdout
    return int(json.loads((directory / "report.json").read_text())["peak_rss_bytes_max"])


@pytest.mark.memory_bound
@pytest.mark.parametrize("commit_interval, parameters", [
    pytest.param(256, {"step_count": 100, "round_count": 40, "message_bytes": 65536}, id="retained_messages"),
    pytest.param(256, {"step_count": 100, "round_count": 10, "reduced_value_count": 32768}, id="reductions"),
    pytest.param(1, {"step_count": 10, "round_count": 300, "message_bytes": 65536, "last_task_us": 1000},
                 id="early_messages")])
def test_memory_bound_holds_with_incompressible_inputs_in_ram(memory_directory: Path, tmp_path: Path,
                                                              commit_interval: int, parameters: dict[str, int]) -> None:
    assert measure_random_chain_bytes(tmp_path, memory_directory / "data", commit_interval, **parameters) < 150 << 20


@pytest.mark.memory_bound
def test_memory_bound_holds_with_eight_workers_in_ram(memory_directory: Path, tmp_path: Path) -> None:
    assert measure_random_chain_bytes(tmp_path, memory_directory / "data", 256, worker_count=8, step_count=200,
                                      round_count=40, message_bytes=65536) < (100 + 8 * 4) << 20


@pytest.mark.memory_bound
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each worker's heap keeps its own peak of messages")
def test_memory_bound_holds_with_eight_workers_that_spill(tmp_path: Path) -> None:
    assert measure_random_chain_bytes(tmp_path, tmp_path / "data", 20, worker_count=8, step_count=200,
                                      round_count=40, message_bytes=65536) < (100 + 8 * 4) << 20


@pytest.mark.memory_bound
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no checkpoint can release the messages within a step")
def test_memory_bound_holds_with_one_long_step_in_ram(memory_directory: Path, tmp_path: Path) -> None:
    assert measure_random_chain_bytes(tmp_path, memory_directory / "data", 1, step_count=1, round_count=3000,
                                      message_bytes=65536) < 150 << 20


def test_recovery_reads_compressed_inputs_in_ram(processes: ProcessGroup, memory_directory: Path,
                                                 tmp_path: Path) -> None:
    """Each step sends 60 MiB between two nodes, and has results of 30 MiB."""
    path = tmp_path / "input.txt"
    path.write_text("step_count 3\npatch_count 8\nround_count 240\nmessage_bytes 262144\nreduced_value_count 16384\n")
    directory = memory_directory / "data"
    run = processes.start_process(BINARY_DIRECTORY / "chain_application", "run", path, "--scale", 1, "--nodes", 4,
                                  "--commit-interval", 3, "--policy", "none", "--data-dir", directory)
    run.wait_for_output(lambda: any(directory.glob("*/*.segment")), "a node has finished a stored step")
    os.kill(json.loads((directory / "cluster.json").read_text())["nodes"][1]["pid"], signal.SIGKILL)
    assert run.wait_for_exit() == run_program("chain_application", "reference", path, "--scale", 1,
                                              "--commit-interval", 3).stdout.splitlines()


def test_segments_stay_small_with_mostly_unchanged_patches(processes: ProcessGroup, memory_directory: Path,
                                                           tmp_path: Path) -> None:
    """Under --keep-last 1, a segment and its successor must fit in 5 times the 24 MiB of their writer's fields."""
    path = tmp_path / "workload.toml"
    path.write_text("mesh = {patches_per_node = 12, patch_cells = 16, fields = 1}\nsteps = {count = 80}\n"
                    "cost = {min_ms = 0.3, max_ms = 0.3}\n"
                    "payload = {patch_fraction = 1, size_kib = 2048, modified_kib = 128}\n")
    run = processes.start_process(BINARY_DIRECTORY / "nudge", "run", path, "--nodes", 3, "--workers", 4, "--policy",
                                  "none", "--keep-last", 1, "--data-dir", memory_directory / "data")
    sizes_bytes = set()

    def sample_sizes() -> bool:
        for segment in memory_directory.glob("data/*/*.segment"):
            with contextlib.suppress(FileNotFoundError):
                sizes_bytes.add(segment.stat().st_size)
        return run.process.poll() is not None

    wait_until(sample_sizes, "the run has ended")
    assert run.process.returncode == 0
    assert 0 < max(sizes_bytes) < 4 * (24 << 20)

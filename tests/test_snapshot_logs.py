"""A live node does not extend the text logs of a hard-linked snapshot."""

from collections.abc import Callable, Iterable
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, EXIT_RESUMABLE, LocalCluster, run_program, wait_until


def count_evictions(log_paths: Iterable[Path]) -> int:
    return sum(path.read_bytes().count(b"evicting") for path in log_paths)


@pytest.mark.parametrize("name", ["node.log", "stderr.log"])
def test_live_run_leaves_the_text_logs_of_its_snapshot(start_cluster: Callable[..., LocalCluster], tmp_path: Path,
                                                       name: str) -> None:
    cluster = start_cluster(4)
    cluster.wait_for_status(state="running", node_count=4)
    log_paths = list(cluster.directory.glob(f"*/{name}"))
    snapshot_paths = [tmp_path / f"{path.parent.name}.snapshot" for path in log_paths]
    for snapshot_path, path in zip(snapshot_paths, log_paths, strict=True):
        snapshot_path.hardlink_to(path)
    former_count = count_evictions(snapshot_paths)
    cluster.kill_nodes(3)
    wait_until(lambda: count_evictions(log_paths) > former_count, "the eviction is logged")
    assert count_evictions(snapshot_paths) == former_count


def test_application_output_continues_in_a_new_file_after_each_snapshot(processes, tmp_path):
    directory = tmp_path / "cluster"
    command = [BINARY_DIRECTORY / "verbose_application", "run", "--nodes", 3, "--data-dir", directory, "--keep-last", 1,
               "--set=prints_steps=true"]
    run = processes.start_process(*command, "--steps", 10 ** 9)
    run.wait_for_lines(3)
    log_paths = list(directory.glob("*/stderr.log"))
    snapshot_paths = []
    for index in range(2):
        for path in log_paths:
            snapshot_paths.append(tmp_path / f"{path.parent.name}.{index}.snapshot")
            snapshot_paths[-1].hardlink_to(path)
        wait_until(lambda: all(path.with_name(f"stderr.{index}.log").exists() and path.exists() for path in log_paths),
                   "the nodes have new files")
    run.wait_for_more_lines()
    snapshots = [path.read_bytes() for path in snapshot_paths]
    run.wait_for_more_lines()
    run.process.terminate()
    step_count = len(run.wait_for_exit(EXIT_RESUMABLE))
    lines = {line for path in directory.glob("*/stderr*.log") for line in path.read_text().splitlines()}
    assert lines >= {f"filled {step} {x} {y}" for step in range(1, step_count + 1) for x in range(2) for y in range(2)}
    run_program(*command, "--steps", step_count + 10)
    assert sorted(directory.glob("*/stderr*")) == sorted(log_paths)
    assert [path.read_bytes() for path in snapshot_paths] == snapshots


def test_failed_run_shows_the_output_from_before_a_snapshot(processes, tmp_path):
    directory = tmp_path / "cluster"
    run = processes.start_process(BINARY_DIRECTORY / "verbose_application", "run", "--nodes", 3, "--data-dir",
                                  directory, "--keep-last", 1, "--steps", 10 ** 9,
                                  f"--set=failure_trigger={tmp_path / 'trigger'}")
    run.wait_for_lines(3)
    log_paths = list(directory.glob("*/stderr.log"))
    for path in log_paths:
        (tmp_path / f"{path.parent.name}.snapshot").hardlink_to(path)
    wait_until(lambda: all(path.with_name("stderr.0.log").exists() and path.exists() for path in log_paths),
               "the nodes have new files")
    (tmp_path / "trigger").touch()
    run.wait_for_exit(1)
    assert "\n  waiting for the trigger\n" in run.read_stderr().partition("last output in")[2]

"""Clients of nodes whose syncs are delayed."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import nudge
from blocked_syncs import install_sync_blocker
from cluster_harness import ENDLESS_STEP_COUNT, NUDGE, SMALL_WORKLOAD, TIMEOUT_S, LocalCluster, ProcessGroup, run_nudge


@pytest.fixture
def blocking_link(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    return install_sync_blocker(tmp_path, monkeypatch)


def test_series_waits_for_commits_behind_slow_syncs(processes: ProcessGroup, data_directory: Path, tmp_path: Path,
                                                    blocking_link: Path) -> None:
    workload = tmp_path / "fast.toml"
    workload.write_text('[mesh]\npatches_per_node = 4\npatch_cells = 4\nfields = 1\n[steps]\nstages = 1\n'
                        'dt_reduction = "lagged"\n[cost]\nmin_ms = 0.01\nmax_ms = 0.02\n')
    cluster = LocalCluster(processes, data_directory, workload, 3, "--scale", 1, "--steps", ENDLESS_STEP_COUNT,
                           "--keep-last", 1, "--commit-interval", 10)
    # A node caches only one of the closed files.
    cluster.run.wait_for_output(lambda: len({path.name.split(".")[0] for path in data_directory.glob("n00/commits-*")})
                                >= 3, "2 commit files are closed")
    cluster.run.wait_for_more_lines(20)
    blocking_link.symlink_to(data_directory)
    series = processes.start_nudge("series", *cluster.get_connect_arguments())
    # Longer than one poll of each node.
    time.sleep(8)
    blocking_link.unlink()
    steps = [int(row.split(",")[0]) for row in series.wait_for_exit()[1:]]
    assert steps == list(range(1, steps[-1] + 1))


def create_pending_position(processes: ProcessGroup, data_directory: Path,
                            blocking_link: Path) -> tuple[LocalCluster, nudge.Client]:
    """Leaves the consumer `analysis` at step 0, with its position 1 in a log whose syncs are blocked."""
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 5, "--keep-last", 1, "--consumer", "analysis",
              "--data-dir", data_directory)
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT,
                           "--commit-interval", ENDLESS_STEP_COUNT)
    cluster.wait_for_status(state="running", min_copies=3)
    client = nudge.Client(data_directory, program=NUDGE)
    steps = client.watch_steps(consumer="analysis")
    assert next(steps).step == 1
    time.sleep(0.5)  # kConsumerUpdateInterval
    blocking_link.symlink_to("control.log")
    assert next(steps).step == 2
    steps.close()
    return cluster, client


def test_rewind_overrides_a_pending_position(processes: ProcessGroup, data_directory: Path,
                                             blocking_link: Path) -> None:
    cluster, client = create_pending_position(processes, data_directory, blocking_link)
    steps = client.watch_steps(first_step=1, consumer="analysis")
    with ThreadPoolExecutor() as executor:
        first_commit = executor.submit(next, steps)
        is_delivered_early = bool(wait([first_commit], timeout=1.5).done)
        blocking_link.unlink()
        assert first_commit.result().step == 1
    cluster.stop_run()
    assert (is_delivered_early, cluster.get_status()["consumers"]) == (False, {"analysis": 0})
    steps.close()


def test_restarted_consumer_starts_after_its_pending_position(processes: ProcessGroup, data_directory: Path,
                                                              blocking_link: Path) -> None:
    cluster, client = create_pending_position(processes, data_directory, blocking_link)
    steps = client.watch_steps(consumer="analysis")
    step = next(steps).step
    blocking_link.unlink()
    cluster.stop_run()
    assert list(client.read_patches(step))
    steps.close()


def test_export_waits_for_records_behind_slow_syncs(processes: ProcessGroup, data_directory: Path, tmp_path: Path,
                                                    blocking_link: Path) -> None:
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT)
    cluster.run.wait_for_lines(100)
    blocking_link.symlink_to(data_directory)
    time.sleep(1)
    export = processes.start_nudge("export", *cluster.get_connect_arguments(), "--step", 1, "--output",
                                   tmp_path / "step.raw")
    # Longer than the timeout of a request for records.
    time.sleep(15)
    blocking_link.unlink()
    if export.process.wait(TIMEOUT_S) != 0 and "timeout" in export.read_stderr():
        raise TimeoutError(export.read_stderr())
    export.wait_for_exit()

"""A disk that begins to hang shortly before the run ends, so that it does not count as stalled yet."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from blocked_syncs import install_sync_blocker
from cluster_harness import SMALL_WORKLOAD, LocalCluster, run_nudge


def test_copies_of_a_disk_that_hangs_at_the_final_step_are_restored(data_directory: Path, tmp_path: Path,
                                                                    monkeypatch: pytest.MonkeyPatch) -> None:
    # The disk has one thread, so all later operations hang too.
    install_sync_blocker(tmp_path, monkeypatch).symlink_to("/n01/write-probe")
    result = run_nudge("run", SMALL_WORKLOAD, "--nodes", 4, "--steps", 6, "--data-dir", data_directory)
    assert "the copies on n01 do not count" in result.stderr
    shutil.rmtree(data_directory / "n01")
    run_nudge("verify", "--data-dir", data_directory)


def test_stop_warns_of_a_hung_disk(start_cluster: Callable[..., LocalCluster], tmp_path: Path,
                                   monkeypatch: pytest.MonkeyPatch) -> None:
    blocking_link = install_sync_blocker(tmp_path, monkeypatch)
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(3)
    blocking_link.symlink_to("/n01/")
    cluster.stop_run()
    assert "saved steps may lack their copies on this node" in cluster.run.read_stderr()

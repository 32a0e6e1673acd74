"""Clients wait for the commits that the nodes have yet to import from the archive."""

import shutil
from collections.abc import Callable
from pathlib import Path

from cluster_harness import LocalCluster, run_nudge

STEP_COUNT = 200


def test_series_waits_for_the_import_of_archived_commits(start_cluster: Callable[..., LocalCluster],
                                                         data_directory: Path, tmp_path: Path) -> None:
    options = "--archive", tmp_path / "archive", "--cost-scale", 0
    cluster = start_cluster(3, *options)
    cluster.run.wait_for_lines(STEP_COUNT)
    cluster.stop_run()
    expected_rows = run_nudge("series", "--data-dir", data_directory, "--to", STEP_COUNT).stdout
    shutil.rmtree(data_directory)
    cluster = start_cluster(3, *options)
    cluster.wait_for_status(state="running")
    cluster.stop_run()
    # As if the importing node had died before any other had copied its history.
    for path in data_directory.glob("*/commits-*.log"):
        path.unlink()
    cluster = start_cluster(3, *options)
    cluster.wait_for_status(state="running")
    assert run_nudge("series", *cluster.get_connect_arguments(), "--to", STEP_COUNT).stdout == expected_rows

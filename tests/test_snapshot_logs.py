"""A live node does not extend the text logs of a hard-linked snapshot."""

from collections.abc import Callable, Iterable
from pathlib import Path

import pytest

from cluster_harness import LocalCluster, wait_until


def count_evictions(log_paths: Iterable[Path]) -> int:
    return sum(path.read_bytes().count(b"evicting") for path in log_paths)


@pytest.mark.parametrize("name", ["node.log", pytest.param("stderr.log", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the node and its application write to an inherited descriptor"))])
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

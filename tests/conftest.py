"""Fixtures that all end-to-end tests share."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

pytest.register_assert_rewrite("cluster_harness")

from cluster_harness import ENDLESS_STEP_COUNT, SMALL_WORKLOAD, LocalCluster, ProcessGroup  # noqa: E402


@pytest.fixture
def processes(tmp_path: Path) -> Iterator[ProcessGroup]:
    group = ProcessGroup(tmp_path)
    yield group
    group.close()


@pytest.fixture
def data_directory(tmp_path: Path) -> Path:
    return tmp_path / "cluster"


@pytest.fixture
def start_cluster(processes: ProcessGroup, data_directory: Path) -> Callable[..., LocalCluster]:
    """Returns a function that starts SMALL_WORKLOAD at scale 3, to run until it is stopped."""

    def start_endless_run(node_count: int, *options: object) -> LocalCluster:
        return LocalCluster(processes, data_directory, SMALL_WORKLOAD, node_count, "--scale", 3, "--steps",
                            ENDLESS_STEP_COUNT, *options)

    return start_endless_run

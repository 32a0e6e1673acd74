"""Fixtures and hooks that all end-to-end tests share."""

import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

pytest_plugins = ["scheduling"]
pytest.register_assert_rewrite("cluster_harness")

from cluster_harness import ENDLESS_STEP_COUNT, SMALL_WORKLOAD, LocalCluster, ProcessGroup  # noqa: E402

HAS_FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--remove-passed-files", action="store_true",
                     help="empty the tmp_path of each test that does not fail; the whole suite writes about 20 GB")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Iterator[None]:
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    if report.when != "teardown" or item.stash[HAS_FAILED] or not item.config.getoption("remove_passed_files"):
        return
    if directory := item.funcargs.get("tmp_path"):
        shutil.rmtree(directory, ignore_errors=True)
        # Otherwise a later test would get the same path, by which compute_reference caches its results.
        directory.mkdir(exist_ok=True)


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

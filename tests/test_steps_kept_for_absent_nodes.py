"""A resume keeps the last steps in case absent nodes were stopped at one of them."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import EXIT_RESUMABLE, LocalCluster, is_process_alive, run_nudge, wait_until


class IncompleteStepError(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=IncompleteStepError, reason="the resume also keeps steps that are incomplete")
def test_stop_after_recover_needs_no_step_that_was_never_to_be_archived(start_cluster: Callable[..., LocalCluster],
                                                                        tmp_path: Path) -> None:
    options = ["--archive", tmp_path / "archive", "--keep-every", 2, "--keep-last", 20, "--recompute-after", 1]
    cluster = start_cluster(4, *options)
    cluster.run.wait_for_lines(20)
    cluster.run.process.kill()
    wait_until(lambda: not any(is_process_alive(node["pid"]) for node in cluster.nodes), "the nodes are dead")
    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data_dir"])
    run_nudge("recover", "--data-dir", cluster.directory)

    step = cluster.get_status()["committed_step"]
    cluster = start_cluster(4, *options)
    cluster.run.wait_for_lines(step + 10)
    stop = cluster.processes.start_nudge("stop", "--data-dir", cluster.directory)

    def has_exited() -> bool:
        if "cannot archive step" in (stderr := cluster.run.read_stderr()):
            raise IncompleteStepError(stderr)
        return cluster.run.process.poll() is not None

    wait_until(has_exited, "the run has stopped")
    cluster.run.wait_for_exit(EXIT_RESUMABLE)
    stop.wait_for_exit()

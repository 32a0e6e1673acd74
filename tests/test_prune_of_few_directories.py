"""`prune` on one host of a large stopped cluster, whose directories hold only a part of the newest step."""

import pytest

from cluster_harness import SMALL_WORKLOAD, export_reference, export_step, run_nudge, wait_until
from test_kept_steps import list_steps
from test_reported_state import NodeProcesses

NODE_COUNT = 6
SCALE = 3


def run_to_step(directory, step):
    run_nudge("run", SMALL_WORKLOAD, "--nodes", NODE_COUNT, "--scale", SCALE, "--data-dir", directory, "--steps", step)


def prune_each_directory(directory, *options):
    return [run_nudge("prune", "--data-dir", path, "--keep-last", 1, *options).stdout
            for path in sorted(directory.glob("n*"))]


def count_segment_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("*/*.segment"))


@pytest.mark.parametrize("is_resumed", [False, True])
def test_last_intact_step_stays(data_directory, tmp_path, is_resumed):
    run_to_step(data_directory, 5)
    former_segments = set(data_directory.glob("*/*.segment"))
    run_to_step(data_directory, 6)
    lost_name = min(path.name for path in set(data_directory.glob("*/*.segment")) - former_segments)
    for path in data_directory.glob(f"*/{lost_name}"):
        path.unlink()
    prune_each_directory(data_directory)
    if is_resumed:
        # At its final step, the run does not read the newest step.
        run_to_step(data_directory, 6)
    assert (export_step(5, tmp_path / "step", "--data-dir", data_directory)
            == export_reference(SMALL_WORKLOAD, SCALE, 5, tmp_path / "reference"))


def test_directory_may_lack_records_after_the_cluster_has_shrunk(processes, data_directory):
    """So it is if a node exits at the end of a run just before the others, which then begin an epoch without it."""
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(4), "--nodes", 4, step_count=6)
    cluster.wait_for_exits(0)
    cluster.start_nodes(range(3), "--nodes", 3, step_count=6)
    cluster.wait_for_exits(0)
    for path in cluster.get_directory(0).glob("*.segment"):
        path.unlink()
    output = run_nudge("prune", "--data-dir", cluster.get_directory(0), "--keep-last", 1).stdout
    assert "the next resume deletes the steps up to 5" in output


def test_resume_deletes_the_steps(start_cluster, data_directory):
    run_to_step(data_directory, 6)
    output = run_nudge("prune", "--data-dir", data_directory / "n05", "--keep-last", 1).stdout
    assert "the next resume deletes the steps up to 5" in output
    # The request outlasts an invocation that reads no step.
    run_to_step(data_directory, 6)
    cluster = start_cluster(NODE_COUNT)
    cluster.wait_for_status(state="running")
    wait_until(lambda: not list(data_directory.glob("*/prune-request-*")), "the log has the rule")
    cluster.stop_run()
    assert list_steps("--data-dir", data_directory)[0] == 6


def test_assume_intact_deletes_the_steps_at_once(data_directory):
    run_to_step(data_directory, 6)
    former_size_bytes = count_segment_bytes(data_directory)
    assert set(prune_each_directory(data_directory, "--assume-intact")) == {"deleted the steps up to 5\n"}
    assert list_steps("--data-dir", data_directory) == [6]
    assert count_segment_bytes(data_directory) < former_size_bytes / 2
